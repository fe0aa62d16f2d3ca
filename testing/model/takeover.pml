/*
 * When may a promote that sent a takeover Prepare be refused?
 *
 * That Prepare names an epoch and a secondary but no slot and no id. A late copy casts its vote in
 * whichever slot follows a matching state, and its effect leaves no receipt. A refusal must mean that
 * it has had no effect and never will.
 */
#define EPOCHS 5
#define ASKER 0                    /* one of three storage servers */

byte epoch = 1, primary = 1, secondary = 2;
byte takenOver;                    /* in the state: bit e says that a takeover ended epoch e */
byte askedEpoch;                   /* 0 until the Prepare is sent */
bool applied, toldRefused;

#define MATCHES (epoch == askedEpoch && secondary == ASKER)
#define SPARE (3 - primary - secondary)

#ifdef TAKEOVERS_NOT_RECORDED
#define IN_DOUBT false
#else
#define IN_DOUBT ((takenOver >> askedEpoch) & 1)
#endif

inline swapRoles() { primary = primary ^ secondary; secondary = primary ^ secondary; primary = primary ^ secondary }

init {
  do
  :: d_step { epoch < EPOCHS -> epoch++ }               /* the primary promotes */
  :: d_step { epoch < EPOCHS -> epoch++; swapRoles() }  /* the secondary does, in two phases */
#ifdef ATTACH_KEEPS_EPOCH
  :: d_step { secondary = SPARE }
#else
  :: d_step { epoch < EPOCHS -> epoch++; secondary = SPARE }
#endif
  /* A driver claims only from a record that the cell really had. */
  :: d_step { askedEpoch == 0 && secondary == ASKER -> askedEpoch = epoch }
#ifdef FUTURE_EPOCH_CLAIMED
  :: d_step { askedEpoch == 0 -> askedEpoch = epoch + 1 }
#endif
  :: d_step { MATCHES -> applied = true; takenOver = takenOver | (1 << epoch); epoch++; swapRoles() }
  :: d_step { askedEpoch > 0 && !MATCHES && !IN_DOUBT -> toldRefused = true }
  :: assert(!(applied && toldRefused))
  od
}
