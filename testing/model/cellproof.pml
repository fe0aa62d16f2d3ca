/*
 * Does a member that compares rosters with a majority of its own cell have every bar, however wrong the cluster-wide
 * check of barproof.pml is? Here that check proves nothing: any number of nodes may run twice or go back to old disks.
 *
 * A bar is written to each node in turn. It misses a node that is silent, or whose name another process or disk
 * answers to. Its search then saves it on the disks that have seats, and leaves a notice for the members that it missed.
 * Seats are swapped at any time afterwards. No cell ever has more than OLD members
 * with an old disk or a twin. Node 0 votes for an attach whenever it has neither the bar nor a doubt.
 *
 * A revocation is the same entry, but no member waits for it, so every quorum must have it.
 */
#define NODES 6
#define MEMBERS 5
#define QUORUM 3
#ifndef MISSED
#define MISSED 1                   /* two of a cell of seven */
#endif
#ifndef OLD
#define OLD 1
#endif

#define BIT(n) (1 << (n))
#define IN(set, n) ((set) >> (n) & 1)
#define SIZE(set) (IN(set, 0) + IN(set, 1) + IN(set, 2) + IN(set, 3) + IN(set, 4) + IN(set, 5))

/* Sets of nodes. */
byte cell, barred, silent, old;
byte written;
bool succeeded;

/* Node 0, and the nodes that it has compared rosters with since its doubt began. */
bool doubts;
byte level;

inline doubt() {
  doubts = true;
#ifndef EARLIER_PULL_COUNTS
  level = 0
#endif
}

inline start() {
#ifdef START_IS_SURE
  doubts = false; level = 0
#else
  doubts = true; level = 0
#endif
}

init {
  byte n, m;
  if :: cell = BIT(MEMBERS) - 1 :: cell = (BIT(MEMBERS) - 1) << 1 fi;
  do
  :: atomic {
       select(n : 0 .. NODES - 1);
       if
       :: n == written -> barred = barred | BIT(n); written++
       :: n == written && SIZE(silent) < MISSED -> silent = silent | BIT(n); written++
       :: n == written && n > 0 && SIZE((old | BIT(n)) & cell) <= OLD -> old = old | BIT(n); written++
       :: written > 0 && !IN(silent, 0) && SIZE((old | 1) & cell) <= OLD -> /* its own disk returns, or an old one */
          old = old | 1; barred = barred & ~1; start()
       :: succeeded && n > 0 && SIZE((old | BIT(n)) & cell) <= OLD -> old = old | BIT(n); barred = barred & ~BIT(n)
       :: n == 0 -> start()
       :: written == NODES && !succeeded ->
#ifndef SEARCH_SAVES_NOTHING
          barred = barred | cell & ~silent & 1;
#endif
#ifndef NO_NOTICE
          if :: IN(silent & cell, 0) -> doubt() :: else fi;
#endif
          succeeded = true
       :: succeeded && !IN(cell, n) ->
          select(m : 0 .. NODES - 1);
          if
          :: IN(cell, m) && SIZE(old & (cell & ~BIT(m) | BIT(n))) <= OLD ->
             cell = cell & ~BIT(m) | BIT(n);
#ifndef NEW_SEAT_IS_SURE
             if :: n == 0 -> doubt() :: else fi
#endif
          :: else
          fi
       :: n > 0 -> level = level | BIT(n); barred = barred | IN(barred, n)
#ifdef ANY_NODES_COUNT
       :: doubts && IN(cell, 0) && SIZE(level) + 1 >= QUORUM -> doubts = false
#else
       :: doubts && IN(cell, 0) && SIZE(level & cell) + 1 >= QUORUM -> doubts = false
#endif
       fi;
#ifdef NEVER_VOTES
       assert(!(succeeded && IN(cell & silent, 0) && !doubts));
#endif
#ifdef REVOCATION
       assert(!succeeded || SIZE(cell & ~barred) < QUORUM);
#else
       assert(!(succeeded && IN(cell, 0) && !doubts) || IN(barred, 0));
#endif
       n = 0; m = 0
     }
  od
}
