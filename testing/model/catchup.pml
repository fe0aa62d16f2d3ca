/*
 * Agreement and reads in one slot when members catch up after a start, and then count in full.
 *
 * Members 0 .. ROLLBACKS-1 may get an old disk that their witnesses confirm all the same, so that only
 * catching up protects the cell. That is so for each unwitnessed old disk after the first. Any member
 * may crash, or take what a partner holds, at any time. A vote that is held but was never revealed is
 * hearsay.
 */
#include "ballots.h"

/* An old disk's quorum had MAJORITY - ROLLBACKS true disks or more. It must reach one of them. */
#ifndef SILENT
#define SILENT (MAJORITY - ROLLBACKS - 1)
#endif

byte mute;                         /* members on an old disk that have yet to catch up */
byte early;                        /* those that count here, while their nodes still catch up in other cells */
byte heard[MEMBERS];               /* the partners that such a member has heard since it started */

hidden byte quiet;

#define MAX(a, b) (a > b -> a : b)

inline start(m) {
  COPY(live[m], disk[m]);
  heard[m] = 0;
  standing[m] = INTACT;
#ifndef EARLY_COUNT_OUTLIVES_A_CRASH
  mute = mute | (early & BIT(m));
#endif
  early = early & ~BIT(m);
#ifdef RESTART_ENDS_CATCHING_UP
  mute = mute & ~BIT(m)
#endif
}

inline crash(m) { d_step { start(m) } }

/* The image is from before the slot, or from just after a vote. */
inline restore(m, b) {
  d_step {
    m < ROLLBACKS && b <= disk[m].vote && (b == NONE || ballot[b].value != NONE) ->
    live[m].behind = (b == NONE && m >= MEMBERS - LAGGARDS);
    live[m].promise = b;
    live[m].vote = b;
    SYNC(m);
    standing[m] = INTACT;
    mute = mute | BIT(m);
    early = early & ~BIT(m);
    heard[m] = 0;
#ifndef REPLIES_OUTLIVE_A_RESTORE
    for (i : TAKEOVER .. TOP) { ballot[i].yes = ballot[i].yes & ~BIT(m); ballot[i].firm = ballot[i].yes }
    skip
#endif
  }
}

inline takeFrom(m, p) {
  live[m].promise = (live[m].behind -> NONE : live[m].promise);
  live[m].behind = false;
#ifndef PROMISE_NOT_RAISED
  live[m].promise = MAX(live[m].promise, live[p].promise);
#endif
#ifndef NO_HEARSAY
  if
  :: live[p].vote > live[m].vote ->
    live[m].vote = live[p].vote;
#ifdef HEARSAY_COUNTS
    SYNC(m);
    reveal(m)
#endif
  :: else
  fi
#endif
}

/* A partner answers whatever its own standing, and even while it is catching up itself. */
inline hear(m, p) {
  d_step {
    p != m && p < MEMBERS && (HAS(mute, m) || ROLLBACKS == 0) ->
    if
    :: !live[p].behind -> takeFrom(m, p)
    :: else
    fi;
    heard[m] = (heard[m] | BIT(p)) * HAS(mute, m)
  }
}

#define HEARD_ENOUGH(m) (HAS(mute, m) && COUNT(heard[m]) >= MEMBERS - 1 - SILENT)
#ifdef EARLY_COUNT_AWAITS_NOBODY
#define MAY_COUNT_EARLY(m) HAS(mute, m)
#else
#define MAY_COUNT_EARLY(m) HEARD_ENOUGH(m)
#endif

/* It needs no sync, since a crash that loses what was fetched also ends it. */
inline countEarly(m) {
  d_step { MAY_COUNT_EARLY(m) -> early = early | BIT(m); mute = mute & ~BIT(m); heard[m] = 0 }
}

inline finishCatchingUp(m) {
  d_step {
    (HAS(early, m) || HEARD_ENOUGH(m)) ->
    early = early & ~BIT(m);
#ifndef VOTES_BEFORE_CATCH_UP_IS_SYNCED
    SYNC(m);
#endif
    mute = mute & ~BIT(m);
    heard[m] = 0
  }
}

/* Once the slot is decided, no quorum may tell a reader that it is untouched. */
inline checkRead() {
  quiet = 0;
  for (i : 0 .. MEMBERS - 1) { quiet = quiet | (live[i].vote == NONE && !HAS(mute, i) -> BIT(i) : 0) }
  assert(!QUORUM(quiet, quiet))
}

inline member(m) {
  if
  :: atomic { !HAS(mute, m) -> if :: serve(m) :: else fi }
  :: learn(m, false)
  :: learn(m, true)
#ifndef ONLY_RESTORES
  :: crash(m)
#endif
  :: restore(m, NONE) :: restore(m, 1) :: restore(m, 2) :: restore(m, 3)
  :: hear(m, 0) :: hear(m, 1) :: hear(m, 2) :: hear(m, 3) :: hear(m, 4)
  :: countEarly(m)
  :: finishCatchingUp(m)
  :: d_step { m == 0 && chosen != NONE -> checkRead() }
  fi
}

init { runSlot() }
