/*
 * A node that has rebooted or was wiped takes its seat back with no swap. It draws a number for its new *life*: a boot
 * after a reboot, and a fill after a wipe. Its partners sync that number and hand it what they hold. Every reply names
 * the lives that its member knows, and no tally counts a reply together with one that names a later life of its seat.
 *
 * LOW is a vote in a low ballot, such as the takeover. HIGH is a promise to a higher ballot that shows no vote. A member
 * that knows of one refuses the other, and both must never reach a quorum, however old the replies. With LIGHT both
 * ballots are light, so a reboot loses the promise. With READ, HIGH is a read that begins once LOW has won.
 *
 * The first WIPES nodes may be wiped, the next OLD_DISKS may reboot on a disk that has forgotten everything, and the next
 * TRUE_DISKS may reboot on their own. Each starts up to STARTS times. The original of a node in the bit mask CLONES runs
 * on beside it. The other nodes are alike, so they are kept sorted. No witness helps.
 */
#ifndef MEMBERS
#define MEMBERS 7
#endif
#ifndef WIPES
#define WIPES 0
#endif
#ifndef OLD_DISKS
#define OLD_DISKS 0
#endif
#ifndef TRUE_DISKS
#define TRUE_DISKS 0
#endif
#ifndef STARTS
#define STARTS 1                   /* at most 3 */
#endif
#ifndef CLONES
#define CLONES 0
#endif
#ifndef FEWER_PARTNERS
#define FEWER_PARTNERS 0
#endif
#include "quorum.h"

/* Processes: the restless nodes, at most 4, then a second one for each of them, and then the steady nodes. */
#define RESTLESS (WIPES + OLD_DISKS + TRUE_DISKS)
#define PROCESSES (MEMBERS + RESTLESS)
#define STEADY(p) ((p) >= 2 * RESTLESS)
#define NODE(p) ((p) % RESTLESS)
#define IS_WIPED(p) (!STEADY(p) && NODE(p) < WIPES)
#define IS_OLD(p) (NODE(p) >= WIPES && NODE(p) < WIPES + OLD_DISKS)

/* Tallies. */
#define LOW 0
#define HIGH 1
#define PARTNERS(p) (2 + (p))

/* Standings. An empty process answers nobody. */
#define OFF 0
#define PROVEN 1
#define UNWITNESSED 2
#define SUSPECT 3
#define EMPTY 4

/* A byte holds two bits for each restless node. */
#define AT(vector, node) (((vector) >> (2 * (node))) & 3)
#define PUT(vector, node, value) vector = (vector & ~(3 << (2 * (node)))) | ((value) << (2 * (node)))
#define FILLS (BIT(2 * WIPES) - 1)
#define LIFE(p) AT(knows[p], NODE(p))
#define HAS_STARTED(p) (!STEADY(p) && LIFE(p) > 0)

#define LIGHTLY 4                  /* in `said`: HIGH, but only in memory */
#define FLOOR 8                    /* in `said`: it has rebooted or refilled, so it votes in no light ballot */
byte standing[PROCESSES], said[PROCESSES], knows[PROCESSES];

/* A tally has each restless node's standing, and the latest lives named. A steady node's reply is a bit in `counted`. */
byte as[PARTNERS(2 * RESTLESS)], latest[PARTNERS(2 * RESTLESS)];
short counted[PROCESSES];
byte won, drawn[RESTLESS];
byte lacking;                      /* the processes on an old disk that have not rejoined */
byte behind;                       /* the processes that have yet to learn of the swap */
byte shows_vote;                   /* a fault: the processes whose LOW still counts once they have heard of HIGH */
bool swapped, mishap;

hidden byte i, j, answers, suspects, unwitnessed, shown, ok;
hidden int other;

#define EXCHANGE(array) other = array[i]; array[i] = array[i + 1]; array[i + 1] = other
#define RANK(p) ((said[p] * 256 + knows[p]) * 4096 + counted[p])
inline sort() {
  i = 2 * RESTLESS;
  do
  :: i < PROCESSES - 1 ->
    if
    :: RANK(i) > RANK(i + 1) -> EXCHANGE(said); EXCHANGE(knows); EXCHANGE(counted); i = 2 * RESTLESS
    :: else -> i++
    fi
  :: else -> break
  od;
  skip
}

inline clear(t) {
  as[t] = 0; latest[t] = 0;
  for (i : 0 .. PROCESSES - 1) { counted[i] = counted[i] & ~BIT(t) }
  skip
}

inline merge(into, from) {
  for (i : 0 .. RESTLESS - 1) {
    if
    :: AT(from, i) > AT(into, i) -> PUT(into, i, AT(from, i))
    :: else
    fi
  }
  skip
}

/* A reply that a tally would drop is as good as lost, so only those that fit the others are added. */
#define FITS_AT(t, p, n) (AT(as[t], n) == OFF || AT(knows[p], n) <= AT(latest[t], n))
#ifdef EARLIER_LIVES_COUNT
#define FITS(t, p) true
#else
#define FITS(t, p) (FITS_AT(t, p, 0) && FITS_AT(t, p, 1) && FITS_AT(t, p, 2) && FITS_AT(t, p, 3) \
  && (STEADY(p) || LIFE(p) >= AT(latest[t], NODE(p))))
#endif
#define IS_NEW_TO(t, p) (STEADY(p) -> !HAS(counted[p], t) : AT(as[t], NODE(p)) == OFF)

#ifdef LATER_OLD_DISKS_ARE_SUSPECT
#define IS_SUSPECT(n) (n > WIPES && n < WIPES + OLD_DISKS)
#else
#define IS_SUSPECT(n) false
#endif
#define AFTER_REBOOT(p) (IS_SUSPECT(NODE(p)) -> SUSPECT : UNWITNESSED)

/* A proof is for one generation. Seen from the next, a rejoined seat is unwitnessed, and a refilled one is no seat. */
#ifdef BEHIND_COUNTS_IN_FULL
#define IS_OUTDATED(p) false
#else
#define IS_OUTDATED(p) HAS(behind, p)
#endif
#ifdef EMPTY_NODE_ANSWERS
#define ANSWERS(p) (standing[p] != OFF)
#else
#define ANSWERS(p) (standing[p] != OFF && standing[p] != EMPTY && !(IS_OUTDATED(p) && IS_WIPED(p)))
#endif

/* Adds a reply, and sets `ok` if the tally is a quorum. */
inline count(t, p) {
  merge(latest[t], knows[p]);
  shown = (standing[p] == EMPTY -> PROVEN : standing[p]);
  shown = (IS_OUTDATED(p) -> AFTER_REBOOT(p) : shown);
  if
  :: STEADY(p) -> counted[p] = counted[p] | BIT(t)
  :: else -> PUT(as[t], NODE(p), shown)
  fi;
  answers = 0; suspects = 0; unwitnessed = 0;
  for (i : 0 .. PROCESSES - 1) { answers = answers + HAS(counted[i], t) }
  for (i : 0 .. RESTLESS - 1) {
    answers = answers + (AT(as[t], i) != OFF);
    suspects = suspects + (AT(as[t], i) == SUSPECT);
    unwitnessed = unwitnessed || AT(as[t], i) == UNWITNESSED
  }
#ifdef PARTNERS_COUNT_IN_FULL
  if
  :: t > HIGH && IS_WIPED(t - PARTNERS(0)) -> unwitnessed = 0
  :: else
  fi;
#endif
  ok = answers == MEMBERS || answers + (t > HIGH -> FEWER_PARTNERS : 0) >= MAJORITY + suspects + unwitnessed
}

#if defined(LIGHT)
#define MARK(t, p) (t == HIGH && (said[p] & FLOOR) == 0 -> LIGHTLY : BIT(t))
#elif defined(READ)
#define MARK(t, p) (t == LOW -> BIT(LOW) : 0)
#else
#define MARK(t, p) BIT(t)
#endif
#ifdef READ
#define HAS_BEGUN(t) (swapped && (t == LOW || HAS(won, LOW)))
#else
#define HAS_BEGUN(t) swapped
#endif
#if defined(LIGHT) && !defined(NO_FLOOR)
#define AFTER_START(words) ((words) & ~LIGHTLY | FLOOR)
#else
#define AFTER_START(words) ((words) & ~LIGHTLY)
#endif
#define REFUSES(t, p) (t == LOW -> (said[p] & ~BIT(LOW)) != 0 && !HAS(shows_vote, p) : HAS(said[p], LOW))

/*
 * A wrong answer needs a node with one life in each round. TWICE names it, and leaves out all that cannot lead there.
 * Its first life is in LOW, which loses nothing if the rounds are alike and each node starts once.
 */
#ifdef TWICE
#define IS_SECOND(p) (!STEADY(p) && NODE(p) == TWICE && LIFE(p) > 0)
#define MAY_ANSWER(t, p) (t == LOW -> AT(knows[p], TWICE) == 0 : p != TWICE || IS_SECOND(p))
#define MAY_HEAR(p, q) (!IS_SECOND(p) || !HAS(said[q], LOW) || AT(as[HIGH], TWICE) != OFF || HAS(won, HIGH))
#else
#define MAY_ANSWER(t, p) true
#define MAY_HEAR(p, q) true
#endif

/* A member that is behind has not voted, so it can answer a read and nothing else. */
inline answer(t, p) {
  d_step {
    (p < PROCESSES && HAS_BEGUN(t) && !HAS(won, t) && ANSWERS(p) && IS_NEW_TO(t, p) && FITS(t, p) && !REFUSES(t, p)
        && MAY_ANSWER(t, p) && (!HAS(behind, p) || MARK(t, p) == 0)) ->
    printf("process %d answers round %d\n", p, t);
    said[p] = said[p] | MARK(t, p);
    count(t, p);
    if
    :: ok -> won = won | BIT(t); clear(t)
    :: else
    fi;
    assert(!(HAS(won, LOW) && HAS(won, HIGH)));
    sort()
  }
}

inline askPartners(p) {
  clear(PARTNERS(p));
  if
  :: standing[p] != EMPTY -> count(PARTNERS(p), p)
  :: else -> latest[PARTNERS(p)] = knows[p]
  fi
}

#ifdef LOWER_LIFE_IS_TAKEN
#define TAKES(q, p) true
#else
#define TAKES(q, p) (AT(knows[q], NODE(p)) <= LIFE(p))
#endif
#define ASKS(p) (standing[p] > PROVEN)
#ifdef PROOF_READS_NO_FILLS
#define FITS_PROOF(p, q) (FITS(PARTNERS(p), q) || !IS_WIPED(p))
#else
#define FITS_PROOF(p, q) FITS(PARTNERS(p), q)
#endif

/* A refilled seat that has heard of both rivals would help neither, so that step is left out. */
#define IS_OF_USE(p, q) (!IS_WIPED(p) || (said[p] | said[q]) != BIT(LOW) + BIT(HIGH))

/* Partner q syncs the life, and answers with all that it holds. It need not have rejoined itself. */
inline hear(p, q) {
  d_step {
    (q < PROCESSES && ASKS(p) && !HAS(behind, p) && (STEADY(q) || NODE(q) != NODE(p)) && ANSWERS(q) && TAKES(q, p)
        && IS_NEW_TO(PARTNERS(p), q) && FITS_PROOF(p, q) && IS_OF_USE(p, q) && MAY_HEAR(p, q)) ->
    printf("process %d hears %d\n", p, q);
#ifndef PARTNERS_SAVE_NOTHING
    PUT(knows[q], NODE(p), LIFE(p));
#endif
#ifndef NOTHING_IS_FETCHED
    said[p] = said[p] | said[q];
#endif
#ifndef LIVES_ARE_NOT_PASSED_ON
    merge(knows[p], knows[q]);
#endif
    count(PARTNERS(p), q);
    if
    :: ok -> standing[p] = PROVEN; lacking = lacking & ~BIT(p); clear(PARTNERS(p))
    :: else
    fi;
    sort()
  }
}

#ifdef IN_TURN
/* The second old disk comes only once the first has rejoined, and no round still counts what that one said before. */
#define IS_SETTLED(n) (!HAS(lacking, n) && !HAS(lacking, RESTLESS + n) && AT(as[LOW], n) <= PROVEN && AT(as[HIGH], n) <= PROVEN)
#define IS_TURN(p) (!IS_OLD(p) || IS_SETTLED(2 * WIPES + 1 - NODE(p)))
#else
#define IS_TURN(p) true
#endif
#ifdef LIFE_IS_A_COUNTER
#define IS_FRESH(p, n) (n == 1)
#else
#define IS_FRESH(p, n) !HAS(drawn[NODE(p)], n)
#endif
#define FORGETS(p) (IS_WIPED(p) || IS_OLD(p))

/* A start beside the original can do all that one in its place can, so a node with a clone begins with that. */
#define MAY_START(p) (HAS(CLONES, NODE(p)) -> p >= RESTLESS || drawn[NODE(p)] != 0 : p < RESTLESS)

/* No number is drawn twice, but a disk that has forgotten may draw a lower one than its node has had. */
inline start(p, n) {
  d_step {
    n <= STARTS && MAY_START(p) && IS_FRESH(p, n) && IS_TURN(p) && (FORGETS(p) || n > LIFE(p)) ->
    printf("process %d starts life %d\n", p, n);
    drawn[NODE(p)] = drawn[NODE(p)] | BIT(n);
    said[p] = AFTER_START(FORGETS(p) -> 0 : said[p]);
    knows[p] = (FORGETS(p) -> 0 : knows[p]);
    PUT(knows[p], NODE(p), n);
    lacking = lacking | (IS_OLD(p) -> BIT(p) : 0);
    behind = behind & ~BIT(p);
    standing[p] = (IS_WIPED(p) -> EMPTY : AFTER_REBOOT(p));
    askPartners(p);
    sort()
  }
}

/* A partner in another cell refuses the boot, so the node draws a higher one. That ends its proof in this cell too. */
inline redraw(p, n) {
  d_step {
    n <= STARTS && !IS_WIPED(p) && standing[p] == PROVEN && IS_FRESH(p, n) && n > LIFE(p) && LIFE(p) > 0 ->
    printf("process %d redraws %d\n", p, n);
    drawn[NODE(p)] = drawn[NODE(p)] | BIT(n);
    PUT(knows[p], NODE(p), n);
#ifndef REDRAW_KEEPS_PROOFS
    standing[p] = UNWITNESSED;
    askPartners(p);
#endif
    sort()
  }
}

/* A disk whose seat a later fill has ended takes it back by a fill of its own, and keeps what it had said. */
inline reclaim(p, n) {
  d_step {
    IS_WIPED(p) && standing[p] == PROVEN && drawn[NODE(p)] != 0 && IS_FRESH(p, n) && n > LIFE(p) ->
    printf("process %d reclaims with life %d\n", p, n);
    drawn[NODE(p)] = drawn[NODE(p)] | BIT(n);
    said[p] = AFTER_START(said[p]);
    PUT(knows[p], NODE(p), n);
    standing[p] = RECLAIMS_AS;
    askPartners(p);
    sort()
  }
}

/* A fault: the real disk of a node that was refilled on an empty folder returns, and outbids the fill. */
inline remount(p) {
  d_step {
    p < WIPES && LIFE(p) == 0 && drawn[p] != 0 ->
    printf("process %d outbids its fill\n", p);
    PUT(knows[p], p, 3);
    standing[p] = REAL_DISK_OUTBIDS_AS
  }
}

/* A fault: a seat in doubt votes, and goes on showing that vote whatever it then fetches. */
inline voteForGood(p) {
  d_step {
    standing[p] == UNWITNESSED && !REFUSES(LOW, p) ->
    printf("process %d votes, and its reply is lost\n", p);
    said[p] = said[p] | BIT(LOW);
    shows_vote = shows_vote | BIT(p)
  }
}

/*
 * The one old disk is that of a refilled node, which reboots in its place or beside it, and rejoins. Its boot comes
 * after its own fill, which is life 1, and before any later fill, which is life 3.
 */
#ifndef BOOT_OF_A_FILL
#define BOOT_OF_A_FILL 2
#endif
#define HOLDS_FIRST_FILL(p) (LIFE(p) == 1 && standing[p] == PROVEN)
inline rollBack(p) {
  d_step {
    IS_WIPED(p) && (HOLDS_FIRST_FILL(NODE(p)) || HOLDS_FIRST_FILL(RESTLESS + NODE(p))) && !mishap ->
    printf("process %d is rolled back\n", p);
    mishap = true; standing[p] = UNWITNESSED; said[p] = AFTER_START(0);
    knows[p] = BOOT_OF_A_FILL << (2 * NODE(p));
    askPartners(p);
    sort()
  }
}

/* With ALL_REBOOT the steady nodes reboot too. They count in full at once, and nobody notes their boots, which is the worst case. */
inline rebootUnnoted(q) {
  d_step { q < PROCESSES && STEADY(q) -> said[q] = AFTER_START(said[q]); sort() }
}

/* The slot before this one gives a steady node's seat to a newcomer, which knows no boots. Fills end with their generation. */
inline swap(q) {
  d_step {
    q < PROCESSES && STEADY(q) && !swapped ->
    printf("a newcomer replaces %d\n", q);
    swapped = true;
    knows[q] = 0;
    for (j : 0 .. PROCESSES - 1) {
      if
      :: HAS_STARTED(j) -> behind = behind | BIT(j); clear(PARTNERS(j))
      :: else
      fi;
#ifndef PROOF_OUTLIVES_ITS_GENERATION
      knows[j] = knows[j] & (~FILLS | (STEADY(j) -> 0 : 3 << (2 * NODE(j))))
#endif
    }
    sort()
  }
}

#ifdef REFILLED_SEAT_STAYS_AS
#define AFTER_SWAP(p) (standing[p] == PROVEN -> REFILLED_SEAT_STAYS_AS : standing[p])
#else
#define AFTER_SWAP(p) (IS_WIPED(p) -> EMPTY : AFTER_REBOOT(p))
#endif
inline learnSwap(p) {
  d_step {
    HAS(behind, p) ->
    printf("process %d learns of the swap\n", p);
    behind = behind & ~BIT(p);
#ifndef PROOF_OUTLIVES_ITS_GENERATION
    standing[p] = AFTER_SWAP(p);
#endif
    askPartners(p);
    sort()
  }
}

#define ANY(step, a) :: step(a, 0) :: step(a, 1) :: step(a, 2) :: step(a, 3) :: step(a, 4) :: step(a, 5) \
  :: step(a, 6) :: step(a, 7) :: step(a, 8) :: step(a, 9) :: step(a, 10)
#define ANY_STEADY(step) :: step(2) :: step(3) :: step(4) :: step(5) :: step(6) :: step(7) :: step(8) :: step(9) :: step(10)
#ifdef REFILLED_DISK_IS_OLD
#define MISHAPS(p) :: rollBack(p) :: start(p, 3)
#elif STARTS > 1
#define MISHAPS(p) :: start(p, 2) :: start(p, 3) :: redraw(p, 2) :: redraw(p, 3)
#else
#define MISHAPS(p)
#endif
#define STEPS(p) ANY(hear, p) :: start(p, 1) :: learnSwap(p) MISHAPS(p)

init {
  d_step {
    for (i : 0 .. PROCESSES - 1) { standing[i] = (i < RESTLESS || STEADY(i) -> PROVEN : OFF) }
#ifdef FILL_IS_A_BOOT
    knows[0] = 2;                  /* The node's boot is older than its seat, so no partner has heard of it. */
#endif
#ifndef SWAP
    swapped = true;
#endif
    skip
  }
end:
  do
  ANY(answer, LOW) ANY(answer, HIGH)
  STEPS(0)
#if RESTLESS > 1
  STEPS(1)
#endif
#if RESTLESS > 2
  STEPS(2)
#endif
#if RESTLESS > 3
  STEPS(3)
#endif
#if CLONES & 1
  STEPS(RESTLESS)
#endif
#if CLONES & 2
  STEPS((RESTLESS + 1))
#endif
#if CLONES & 4
  STEPS((RESTLESS + 2))
#endif
#ifdef REAL_DISK_OUTBIDS_AS
  :: remount(0) :: remount(1)
#endif
#ifdef RECLAIMS_AS
  :: reclaim(0, 2) :: reclaim(1, 2) :: reclaim(RESTLESS, 3)
#endif
#ifdef OUTBID_VOTE_COUNTS
  :: voteForGood(0)
#endif
#ifdef ALL_REBOOT
  ANY_STEADY(rebootUnnoted)
#endif
#ifdef SWAP
  ANY_STEADY(swap)
#endif
#ifdef NOBODY_RETURNS
  /* A check of the model itself: a later life must be able to vote in full. */
  :: assert(AT(as[LOW], 0) != PROVEN || AT(latest[LOW], 0) == 0)
#endif
  od
}
