/*
 * When may a member that is in doubt conclude that a server is not barred?
 *
 * A bar is written to each node in turn, and may miss MISSED of them. Any node may restart, or lose power with all the
 * others. After the write, nodes may start on disks that lack the bar, so long as most nodes keep it. There is no gossip,
 * which could only help. The first MEMBERS nodes form a cell, and node 0 votes for an attach of the server whenever it
 * has neither the bar nor a doubt. One check runs at a time. bar.pml shows why that one vote must not be cast.
 */
#ifndef NODES
#define NODES 5
#endif
#ifndef MISSED
#define MISSED 1
#endif
#ifndef TWINS
#define TWINS 0                    /* processes that run on without the bar, though their node has saved it */
#endif
#define MEMBERS 3
#define QUORUM 2

#ifdef ONE_MORE_IS_PROOF
#define MOST (MISSED + 2)
#else
#define MOST (NODES / 2 + 1)
#endif

#define BIT(n) (1 << (n))
#define IN(set, n) ((set) >> (n) & 1)
#define SIZE(set) (IN(set, 0) + IN(set, 1) + IN(set, 2) + IN(set, 3) + IN(set, 4) + IN(set, 5) + IN(set, 6))
#define CELL (BIT(MEMBERS) - 1)
#define MAY_LACK(n) (2 * SIZE(silent | twins | wentBack | BIT(n)) < NODES)

/* Sets of nodes. */
byte barred, checked, silent, twins, wentBack;
byte written;
bool succeeded;
byte newcomers;                    /* members that missed the bar and were seated after it, so that no notice names them */

/* Node 0. */
bool seated, behind, rebooted;

/* The running check. It covers only a doubt that came before it began. */
byte checker = NODES, merged, sure;
bool covers;

inline endCheck() { checker = NODES; merged = 0; sure = 0; covers = false }

inline restart(n) {
#ifndef CHECK_OUTLASTS_A_START
  checked = checked & ~BIT(n);
#endif
  if :: checker == n -> endCheck() :: else fi
}

inline merge(n) {
  merged = merged | BIT(n);
  barred = barred | IN(barred, n) << checker;
#ifdef ANY_NODE_IS_SURE
  sure = merged
#else
  sure = sure | checked & BIT(n)
#endif
}

inline fallBehind() {
  behind = true;
#ifndef EARLIER_CHECK_COUNTS
  covers = false
#endif
}

/* It has to learn the cell's state before it can vote. */
inline learnNotices() {
  if
#ifndef NO_NOTICE
  :: seated && IN(silent | twins, 0) -> fallBehind()
#endif
#ifndef OWN_NOTICES_ONLY
  :: seated && rebooted && ((silent | twins) & CELL & ~newcomers) != 0 -> fallBehind()
#endif
#ifndef NEWCOMER_IS_SURE
  :: seated && rebooted && newcomers != 0 -> fallBehind()
#endif
  :: else
  fi
}

#ifdef TWIN_IS_NO_MISS
#define MISSES SIZE(silent)
#else
#define MISSES (SIZE(silent) + (twins != 0))
#endif

init {
  byte n;
  if :: seated = true :: skip fi;
  do
  :: atomic {
       select(n : 0 .. NODES - 1);
       if
       :: n == written -> barred = barred | BIT(n); written++
       :: n == written && MAY_LACK(n) -> silent = silent | BIT(n); written++
       :: n == written && MAY_LACK(n) && SIZE(twins) < TWINS -> twins = twins | BIT(n); written++
       :: written == NODES && !succeeded && MISSES <= MISSED ->
          if :: newcomers = (silent | twins) & BIT(1) :: skip fi;
          succeeded = true; learnNotices()
       :: restart(n)
       :: succeeded && MAY_LACK(n) && SIZE((wentBack | BIT(n)) & CELL) < QUORUM ->
          wentBack = wentBack | BIT(n); barred = barred & ~BIT(n); restart(n);
          if :: n == 0 -> rebooted = true; behind = false; learnNotices() :: else fi
       :: !seated ->
          seated = true;
#ifndef NEW_SEAT_IS_SURE
          fallBehind()
#endif
       :: checker == NODES && (n == 0 || !IN(checked, n)) -> checker = n; covers = n == 0; merge(n)
       :: checker < NODES -> merge(n)
       :: checker == n && (SIZE(sure) > MISSED || SIZE(merged) >= MOST) ->
          checked = checked | BIT(n);
          if :: covers -> behind = false; rebooted = false :: else fi;
#ifdef NEVER_CHECKS
          assert(!(succeeded && covers));
#endif
          endCheck()
       :: covers && seated && !behind && SIZE(merged & CELL) >= QUORUM -> /* on words that a caller has carried */
          assert(!succeeded || IN(barred, 0))
       fi;
       assert(!(succeeded && seated && !behind && !rebooted) || IN(barred, 0));
       n = 0
     }
  od
}
