/*
 * One key of a promote (with PROMOTE) or an attach is never both granted and refused, though nothing is kept beside the
 * cell's state and no clock is right.
 *
 * A try is one step, since a value stands for one slot only. Tries come at any time and in any number. The key and the
 * other writes have any stamps. A server may be barred at any try.
 */
#define EPOCH 2                    /* the request's */
#define LAST_EPOCH 4
#define TOP_STAMP 5

#define OTHER 1
#define GRANT 2
#define REFUSAL 3

byte epoch = 1, horizon, keyStamp, drawn;
byte kind[3], stamp[3], epochOf[3];  /* the receipts, oldest first; the first may be empty */
bool granted, refused;
bool ownsNext;                       /* the epoch after the request's has the record that the promote asks for */

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define NEXT_STAMP (MAX(MAX(horizon, stamp[0]), MAX(stamp[1], stamp[2])) + 1)
#define HAS(x) (kind[0] == x || kind[1] == x || kind[2] == x)

#ifdef REACH_INCLUDES_OLDEST_EPOCH
#define REACHES(e) (horizon == 0 || epochOf[0] <= e)
#else
#define REACHES(e) (horizon == 0 || epochOf[0] < e)
#endif

inline addReceipt(what) {
  horizon = MAX(horizon, stamp[0]);
  kind[0] = kind[1]; stamp[0] = stamp[1]; epochOf[0] = epochOf[1];
  kind[1] = kind[2]; stamp[1] = stamp[2]; epochOf[1] = epochOf[2];
  kind[2] = what; stamp[2] = drawn; epochOf[2] = epoch;
  drawn = 0
}

inline settle(what) {
  if
  :: keyStamp > horizon -> drawn = keyStamp
  :: keyStamp <= horizon -> drawn = NEXT_STAMP
#ifdef PROMOTE
  :: drawn = NEXT_STAMP              /* its key is ahead, or holds no time */
#endif
  fi;
  granted = granted || what == GRANT;
  refused = refused || what == REFUSAL;
  addReceipt(what)
}

#ifdef PROMOTE
#define REPEATS (epoch == EPOCH + 1 && ownsNext)
#ifdef PROMOTE_TRUSTS_ITS_STAMP
#define UNSETTLED (REACHES(EPOCH + 1) || keyStamp > horizon)
#else
#define UNSETTLED (REACHES(EPOCH + 1) || (epoch <= EPOCH + 1 && !REPEATS))
#endif
#else
#ifdef ATTACH_PASSES_ANY_HORIZON
#define UNSETTLED (epoch == EPOCH || keyStamp > horizon)
#else
#define UNSETTLED (REACHES(EPOCH) || keyStamp > horizon)
#endif
#endif

/* A try that finds no receipt of its key. It may always end as unknown. */
inline try() {
  if
  :: epoch == EPOCH && UNSETTLED -> epoch++; ownsNext = true; settle(GRANT)
#if !defined(PROMOTE) || defined(BAR_REFUSES_A_PROMOTE)
  :: epoch == EPOCH && UNSETTLED -> settle(REFUSAL)
#endif
#ifdef EARLY_TRY_IS_REFUSED
  :: epoch < EPOCH && UNSETTLED -> settle(REFUSAL)
#endif
#ifdef PROMOTE
  :: REPEATS -> settle(GRANT)
#ifdef REPEAT_FOLLOWS_ANY_CHANGE
  :: REPEATS -> epoch++; settle(REFUSAL)
#else
  :: REPEATS && UNSETTLED -> epoch++; settle(REFUSAL)  /* an attach is before it in its slot */
#endif
  :: epoch > EPOCH && UNSETTLED && !REPEATS ->
#else
  :: epoch > EPOCH && UNSETTLED ->
#endif
     if
     :: settle(REFUSAL)
     :: refused = true               /* a server with no copy gets no slot */
     fi
  :: skip
  fi
}

init {
  byte s;
  select(keyStamp : 1 .. TOP_STAMP);
  /* Before the volume was created, its name may have been fenced, and the key tried. */
  select(horizon : 0 .. TOP_STAMP);
#ifdef FENCE_BINDS_EVERY_KEY
  refused = keyStamp <= horizon;
#endif
  epochOf[0] = 1; epochOf[1] = 1; epochOf[2] = 1;
end:
  do
  :: atomic {
       NEXT_STAMP <= TOP_STAMP + 3 ->
       if
       :: select(s : 1 .. TOP_STAMP);
          if
          :: s > horizon -> drawn = s; addReceipt(OTHER)
          :: else
          fi;
          s = 0
       :: epoch < LAST_EPOCH -> epoch++                 /* a takeover leaves no receipt */
       :: epoch == EPOCH -> epoch++; ownsNext = true    /* the same promote with no key */
       :: !HAS(GRANT) && !HAS(REFUSAL) -> try()
       fi;
       assert(!(granted && refused))
     }
  od
}
