/*
 * What a node concludes about its disk from its witnesses. The node runs in periods, each of which
 * ends with a tick and may hold votes. It may restart or reboot at any time, and an image of its disk
 * may be taken and restored any number of times, also together with some witnesses.
 *
 * The node sees only branches and counters. The assertions see which periods its disk really lacks.
 * Sets of periods and of witnesses are bit masks.
 */
#include "quorum.h"

#ifndef PERIODS
#define PERIODS 3
#endif
#define WITNESSES 3
#ifndef NEEDED
#define NEEDED 2                   /* witnesses that must know the node */
#endif
#define ENOUGH 2                   /* the same, as the assertions expect it */
#ifndef SLACK
#define SLACK 0                    /* ticks that a confirming witness may be behind */
#endif
#define KEPT 2                     /* branches that a witness keeps */

/*
 * What the witnesses make of the disk. The lower of two is the more doubtful. A confirmed disk is
 * unwitnessed, and so is a known one if its witnesses have rebooted too.
 */
#define VOID 0
#define SUSPECT 1
#define KNOWN 2
#define CONFIRMED 3

/* The tick of each period. A branch is named after its first period. */
byte periods, branch[PERIODS], counter[PERIODS];
byte ticked;                       /* periods that had a tick */
#define NO_BRANCH PERIODS
byte running = NO_BRANCH;

/*
 * `ifProven` is what the standing becomes if the witnesses confirm `endTick`. `deserves` is not
 * stored: it is the best standing that the stated limits allow this disk.
 */
typedef Disk { byte log; byte endTick; unsigned standing : 2; unsigned ifProven : 2; unsigned deserves : 2 }
Disk disk, image;
bool asking, everRestored;

/* The newest period of each branch that a witness heard, and whether its own disk is old. */
#define OLD 128
byte witness[WITNESSES];
#define HELD(w) (witness[w] & ~OLD)

hidden byte p, q, w, last, end, spare, verdict, confirming, knowing, lost, blind, fresh;
hidden byte contradicted, exposed, contradicts, knows, confirms;

#define MIN(a, b) (a < b -> a : b)
#define COPY(to, from) to.log = from.log; to.endTick = from.endTick; \
  to.standing = from.standing; to.ifProven = from.ifProven; to.deserves = from.deserves
#define LACKING (((1 << periods) - 1) & ~disk.log)

/* The witnesses are alike, so one order of them stands for all. */
inline order(a, b) {
  if
  :: witness[a] > witness[b] -> spare = witness[a]; witness[a] = witness[b]; witness[b] = spare
  :: else
  fi
}
inline sortWitnesses() { order(0, 1); order(1, 2); order(0, 1) }

inline findLastTick() {
  last = 0;
  for (p : 0 .. PERIODS - 1) { last = (HAS(disk.log & ticked, p) -> counter[p] : last) }
  skip
}

inline record() {
  for (p : 0 .. PERIODS - 1) {
    witness[w] = witness[w] & ~(HAS(ticked, periods) && branch[p] == running -> BIT(p) : 0)
  }
  witness[w] = witness[w] | BIT(periods);
  spare = HELD(w) & ticked;
  witness[w] = witness[w] & ~(COUNT(spare) > KEPT -> spare & -spare : 0)
}

/* A node whose seats are suspect still runs periods, since it may grant new seats that count. */
#ifdef VOTES_WITHOUT_TICKING
#define TICKS (disk.standing > SUSPECT)
#else
#define TICKS true
#endif

/* A period passes, in touch with the witnesses in `reached`. */
inline period(reached, synced) {
  d_step {
    periods < PERIODS && !asking && disk.standing != VOID ->
    if
    :: TICKS ->
      findLastTick();
      running = (running == NO_BRANCH -> periods : running);
      branch[periods] = running;
      counter[periods] = last + 1;
      ticked = ticked | BIT(periods)
    :: else
    fi;
    disk.log = disk.log | (synced -> BIT(periods) : 0);
    for (w : 0 .. WITNESSES - 1) {
      if
      :: HAS(reached, w) -> record()
      :: else
      fi
    }
    periods++;
    sortWitnesses()
  }
}

inline start(marked) {
  running = NO_BRANCH;
  asking = true;
  findLastTick();
#ifndef LATER_TICKS_END_A_DOUBT
  disk.ifProven = (last > disk.endTick -> disk.standing : disk.ifProven);
#endif
  disk.endTick = last;
#ifdef MARK_ENDS_A_DOUBT
  disk.standing = (disk.standing == VOID -> VOID : disk.ifProven);
#endif
  disk.standing = (marked -> disk.standing : MIN(disk.standing, SUSPECT))
}

#ifdef RUNNING_BRANCH_CONFIRMS
#define EARLIER(p) true
#else
#define EARLIER(p) (branch[p] != running)
#endif

/* Reads witness w's records against the log, which names each branch and the counter that it reached. */
inline weigh() {
  contradicts = false;
  knows = false;
  confirms = false;
  for (p : 0 .. PERIODS - 1) {
    if
    :: HAS(HELD(w) & ticked, p) && EARLIER(p) ->
      end = 0;
      for (q : 0 .. PERIODS - 1) { end = (HAS(disk.log & ticked, q) && branch[q] == branch[p] -> counter[q] : end) }
#ifdef COUNTERS_WITHOUT_BRANCHES
      end = disk.endTick;
#endif
      contradicts = contradicts || counter[p] > end;
      knows = true;
#ifdef ANY_RECORD_CONFIRMS
      confirms = true
#else
      confirms = confirms || counter[p] + SLACK >= disk.endTick
#endif
    :: else
    fi
  }
  skip
}

#if defined(OLD_WITNESS_COUNTS)
#define CREDIBLE true
#else
#define CREDIBLE !(witness[w] & OLD)
#endif
#ifdef OLD_WITNESS_IS_IGNORED
#define HEEDED CREDIBLE
#else
#define HEEDED true
#endif
#ifdef LATE_ANSWER_IS_IGNORED
#define LISTENS (asking || disk.standing < disk.ifProven)
#else
#define LISTENS true
#endif

/* One round of asking, in which the witnesses in `reached` answer. Rounds go on while the node runs. */
inline ask(reached) {
  d_step {
    disk.standing != VOID ->
    contradicted = false; exposed = false; confirming = 0; knowing = 0;
    for (w : 0 .. WITNESSES - 1) {
      if
      :: HAS(reached, w) ->
        weigh();
        exposed = exposed || (HELD(w) & ticked & LACKING);
        contradicted = contradicted || (contradicts && HEEDED && LISTENS);
        confirming = confirming + (confirms && CREDIBLE);
        knowing = knowing + (knows && CREDIBLE)
      :: else
      fi
    }
#ifdef STRANGERS_KNOW
    knowing = COUNT(reached);
#endif
    /* One confirmation will do from a witness that has run ever since, and any true one may have. */
    verdict = (knowing < NEEDED -> SUSPECT : (confirming > 0 -> CONFIRMED : KNOWN));
    verdict = MIN(verdict, disk.ifProven);
    disk.standing = (contradicted -> VOID : (verdict > disk.standing -> verdict : disk.standing));
    asking = false;

    assert(everRestored || disk.standing != VOID);
    assert(!exposed || disk.standing == VOID);
    assert(disk.standing <= disk.deserves)
  }
}

/*
 * The limits. An image that lost later periods may be known only if enough true witnesses
 * heard of it and of none of those, and confirmed only if one of them heard its last periods. Gaps
 * before its end were judged at an earlier restore.
 */
inline applyLimits() {
  for (p : 0 .. PERIODS - 1) { lost = (HAS(disk.log, p) -> LACKING >> p << p : lost) }
  blind = 0;
  fresh = 0;
  for (w : 0 .. WITNESSES - 1) {
    if
    :: (witness[w] & disk.log) && !(witness[w] & (OLD | lost)) ->
      blind++;
      for (p : 0 .. PERIODS - 1) { last = (HAS(witness[w] & disk.log, p) -> p : last) }
      spare = disk.log >> (last + 1);
      fresh = fresh + (COUNT(spare) <= SLACK)
    :: else
    fi
  }
  verdict = (!lost -> CONFIRMED : (blind < ENOUGH -> SUSPECT : (fresh > 0 -> CONFIRMED : KNOWN)));
  disk.deserves = MIN(disk.deserves, verdict)
}

/* The first `together` witnesses go back with it, and learn from their own witnesses that they are old. */
hidden Disk removed;
inline restore(keepRemoved, together) {
  d_step {
    image.log ->
    COPY(removed, disk);
    COPY(disk, image);
    if
    :: keepRemoved -> COPY(image, removed)
    :: else
    fi;
    for (w : 0 .. WITNESSES - 1) { witness[w] = (w < together -> OLD | disk.log : witness[w]) }
    sortWitnesses();
    applyLimits();
    everRestored = true;
    start(false)
  }
}

inline wipe(n) { d_step { witness[n] = 0; sortWitnesses() } }

#define ANY_WITNESSES(step) :: step(0) :: step(1) :: step(2) :: step(3) :: step(4) :: step(5) :: step(6) :: step(7)
inline tick(reached) { period(reached, true) }

init {
  d_step { disk.standing = CONFIRMED; disk.ifProven = CONFIRMED; disk.deserves = CONFIRMED }
  do
  ANY_WITNESSES(tick)
  ANY_WITNESSES(ask)
  :: d_step { start(true) }
  :: d_step { start(false) }
  :: d_step { COPY(image, disk) }
  :: restore(false, 0) :: restore(true, 0) :: restore(false, 1) :: restore(false, 2)
  :: wipe(0) :: wipe(1) :: wipe(2)
#ifdef TICK_SENT_BEFORE_SYNC
  :: atomic { period(1, false); d_step { start(false) } }
#endif
  od
}
