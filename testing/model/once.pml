/*
 * One command takes effect at most once, and every answer about it is true for good.
 *
 * Slots are decided in one step, as voting.pml allows, and a driver's look at the state is a
 * linearizable read, as seats.pml allows. The command is a compare-and-set whose condition other
 * commands turn on and off, while their receipts push its own out of the state. The client may give up
 * on its first driver, which runs on, and retry through a second.
 *
 * A driver may propose the command with a stamp above the horizon, if it knows that the command is
 * absent: from its own looks at the state, or from a member that remembers dropped receipts. That
 * member may restart or miss slots at any time. The way out of a horizon that is far in the future
 * rests on time, and is not modelled.
 */
#define SLOTS 7
#define RECEIPTS 2
#define STAMP 2                    /* the command's; the others carry 1, 2, 3 or the horizon + 1 */
#define FIRST 0
#define RETRY 1

#define NONE 0
#define APPLIED 1
#define REFUSED 2
#define OTHER 3                    /* another command's receipt */

byte slot, horizon;
bool conditionHolds;
byte outcome[RECEIPTS], stamp[RECEIPTS];  /* oldest first */

byte effects;
bool retried, toldRefused;
bool finished;                     /* the sole owner has refused: it sends nothing more */
byte proposedFor[2];               /* the slot of each driver's last Accept */
byte offered;                      /* the command's stamp in an Accept for the next slot, or 0 */

byte memberHorizon;                /* no receipt that the member lacks has a higher stamp */
bool memberHasIt;                  /* the command's receipt is among the dropped ones that it keeps */
bool tracked;                      /* a driver knows of a state that the command was absent from */
byte addedSince;                   /* receipts after that state; more than RECEIPTS is a gap */

#define RECEIPT (outcome[0] == APPLIED || outcome[0] == REFUSED -> outcome[0] : \
                (outcome[1] == APPLIED || outcome[1] == REFUSED -> outcome[1] : NONE))

inline record(result, itsStamp) {
#if defined(HORIZON_IS_LAST_EVICTED)
  horizon = stamp[0];
#elif !defined(NO_HORIZON)
  horizon = (stamp[0] > horizon -> stamp[0] : horizon);
#endif
  memberHasIt = memberHasIt || outcome[0] == APPLIED || outcome[0] == REFUSED;
  addedSince = (tracked && addedSince <= RECEIPTS -> addedSince + 1 : addedSince);
  outcome[0] = outcome[1];
  stamp[0] = stamp[1];
  outcome[1] = result;
  stamp[1] = itsStamp
}

inline endSlot() { slot++; offered = 0 }

#ifdef KNOWN_IDS_APPLY_AGAIN
#define SKIPPED (offered <= horizon)
#else
#define SKIPPED (RECEIPT != NONE || offered <= horizon)
#endif

/* The batch may begin with another command, which makes the condition hold. */
inline decideCommand(batched) {
  d_step {
    slot < SLOTS && offered ->
    if
    :: batched -> conditionHolds = true; record(OTHER, STAMP + 1)
    :: else
    fi;
    if
    :: SKIPPED
    :: !SKIPPED && conditionHolds -> effects++; record(APPLIED, offered)
    :: else ->
#ifndef REFUSAL_LEAVES_NO_RECEIPT
      record(REFUSED, offered)
#else
      toldRefused = true
#endif
    fi;
    endSlot()
  }
}

inline decideOther(itsStamp, holds) {
  d_step { slot < SLOTS && itsStamp > horizon -> conditionHolds = holds; record(OTHER, itsStamp); endSlot() }
}

#define RUNNING(d) (d == FIRST || retried)

inline propose(d) { d_step { RUNNING(d) -> proposedFor[d] = slot + 1; offered = STAMP } }

inline memberForgets() {
  d_step {
#ifndef MEMBER_HIDES_A_GAP
    memberHorizon = horizon;
#endif
    memberHasIt = false
  }
}

#ifdef TRACKED_ACROSS_A_GAP
#define TRACKED (tracked && RECEIPT == NONE)
#else
#define TRACKED (tracked && RECEIPT == NONE && addedSince <= RECEIPTS)
#endif
#define RULED_OUT (RECEIPT == NONE && (STAMP > horizon || (STAMP > memberHorizon && !memberHasIt)))

inline track() { d_step { RULED_OUT || TRACKED -> tracked = true; addedSince = 0 } }

/* The new stamp holds for this slot alone. */
inline proposeAboveHorizon(d) {
  d_step {
    RUNNING(d) && !(d == FIRST && finished) && TRACKED && STAMP <= horizon ->
    proposedFor[d] = slot + 1;
    offered = horizon + 1
  }
}

/* The state shows that the command has not been applied. */
#ifdef NO_RECEIPT_MEANS_NOT_APPLIED
#define ABSENT (RECEIPT == NONE)
#else
#define ABSENT (RECEIPT == NONE && STAMP > horizon)
#endif
#ifdef REFUSED_WHILE_ITS_SLOT_IS_OPEN
#define NEVER_PROPOSED(d) ABSENT
#else
#define NEVER_PROPOSED(d) (ABSENT && proposedFor[d] <= slot)
#endif
#if defined(RETRY_REFUSED_BY_READ)
#define SOLE_OWNER(d) (d == RETRY || !retried)
#elif defined(FIRST_ANSWER_TAKEN_AFTER_RETRY)
#define SOLE_OWNER(d) (d == FIRST)
#else
#define SOLE_OWNER(d) (d == FIRST && !retried)
#endif

inline refuseByRead(d) {
  d_step {
    RUNNING(d) && SOLE_OWNER(d) && NEVER_PROPOSED(d) && !conditionHolds ->
    toldRefused = true;
    finished = finished || d == FIRST
  }
}

init {
  do
  :: decideCommand(false) :: decideCommand(true)
  :: decideOther(1, true) :: decideOther(2, true) :: decideOther(3, true)
  :: decideOther(horizon + 1, true)
  :: decideOther(1, false) :: decideOther(2, false) :: decideOther(3, false)
  :: atomic { !finished -> propose(FIRST) }
  :: propose(RETRY)
  :: proposeAboveHorizon(FIRST) :: proposeAboveHorizon(RETRY)
  :: track() :: memberForgets()
  :: d_step { !finished -> retried = true }
  :: refuseByRead(FIRST) :: refuseByRead(RETRY)
  :: d_step { RECEIPT == REFUSED -> toldRefused = true }
  :: assert(effects <= 1 && !(toldRefused && effects > 0))
  od
}
