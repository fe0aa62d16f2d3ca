/*
 * Agreement in one slot, n+1, given that its voters agree on state n: the inductive step for every
 * slot. Covers light and durable promises, the takeover ballot, unsynced learning, carried promises,
 * reboots, vouching and rolled-back disks.
 */
#include "ballots.h"

/* A node with a true disk is vouched for at once: while it is suspect it can only do less. */
inline reboot(m) {
  d_step { standing[m] != SUSPECT -> COPY(live[m], disk[m]); standing[m] = INTACT }
}

/* The disk goes back to before the slot. Accepts that arrive again can bring back any earlier vote. */
inline rollBack(m) {
  d_step {
    m < ROLLBACKS ->
    live[m].behind = false;
    live[m].promise = NONE;
    live[m].vote = NONE;
    SYNC(m);
#ifdef FALSE_VOUCHING
    standing[m] = INTACT
#else
    standing[m] = SUSPECT
#endif
  }
}

/* A copy made after a light vote, which the seat could not cast again. */
inline rollBackToVote(m, b) {
  d_step {
    m < ROLLBACKS && b <= TOP_LIGHT && b <= disk[m].vote && ballot[b].value != NONE ->
    live[m].behind = false;
    live[m].promise = b;
    live[m].vote = b;
    SYNC(m);
    standing[m] = SUSPECT
  }
}

inline member(m) {
  if
  :: serve(m)
  :: learn(m, false)
  :: learn(m, true)
  :: reboot(m)
  :: rollBack(m) :: rollBackToVote(m, 1) :: rollBackToVote(m, 2) :: rollBackToVote(m, 3)
#ifdef CRASH_LOSES_UNSYNCED_WRITES
  :: d_step { COPY(live[m], disk[m]) }
#endif
  fi
}

init { runSlot() }
