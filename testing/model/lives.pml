/*
 * Proofs and fills outlive the swaps of an anchored cell. rejoin.pml has the same seats within one generation. The rules:
 *   NAME     A swap's value names lives, and so does every state of its generation. A member knows all that its state names.
 *   REFUSE   A member casts no vote for a swap that omits a life that it knows.
 *   HEARSAY  A later life shows its vote for such a swap only as hearsay.
 *   CLEAR    A proof lasts only if no answer in it, its own included, showed a vote for a swap, cast or overheard.
 *            A refill counts no other answers.
 *   MARKER   Only a proof or fill from an anchored generation lasts.
 *
 * The cell goes through SWAPS swaps, each of which gives NEW seats to newcomers. A proposer may name any lives or none,
 * at any time, so a stale swap is among them. Whoever finishes a swap may name more, so several forms of it can be chosen.
 * The model follows one form, and asserts that it names every lasting life. That then holds for each form.
 * ONLY_LEMMA checks nothing else, and stops at the first swap, so that larger cells can be searched.
 *
 * In the last generation, LOW and HIGH must never both reach a quorum, as in rejoin.pml. With READ, HIGH is a read.
 * With LIST it is a list's search. That hears of a node and not of a row, so it doubts every boot: an old disk may lack the row.
 * LOW is counted by a proposer or by a watch, which must both go by the lives that the votes name.
 * The first WIPES nodes may be wiped, and the next OLD_DISKS may start on a disk that has forgotten everything. Each does so
 * up to STARTS times, and its original runs on. No witness helps: an old disk is unwitnessed, or suspect if its node is in the
 * bit mask SUSPECTS. With ROLLED_BACK, the one old disk is a refilled one. With UNANCHORED, the first swap knows none of the rules.
 */
#ifndef WIPES
#define WIPES 0
#endif
#ifndef OLD_DISKS
#define OLD_DISKS 0
#endif
#ifndef SUSPECTS
#define SUSPECTS 0
#endif
#ifndef STARTS
#define STARTS 1                   /* at most 2 */
#endif
#ifndef SWAPS
#define SWAPS 1                    /* at most 2 */
#endif
#ifndef NEW
#define NEW 1
#endif
#ifndef UNANCHORED
#define UNANCHORED 0
#endif
#include "quorum.h"

/* Processes: the restless nodes, at most 3, then a second one for each of them, and then the steady nodes, which are kept sorted. */
#define RESTLESS (WIPES + OLD_DISKS)
#define PLACES (MEMBERS - RESTLESS)
#define PROCESSES (MEMBERS + RESTLESS + SWAPS * NEW)
#define STEADY(p) ((p) >= 2 * RESTLESS)
#define NODE(p) ((p) % RESTLESS)
#define IS_WIPED(p) (!STEADY(p) && NODE(p) < WIPES)

/* A process is one word. A field is its first bit and its mask. */
int word[PROCESSES];
#define FIELD(p, at, mask) ((word[p] >> at) & mask)
#define STORE(p, at, mask, v) word[p] = (word[p] & ~(mask << at)) | ((v) << at)
#define GET(p, f) FIELD(p, f)
#define SET(p, f, v) STORE(p, f, v)
#define GENERATION 0, 3
#define FIRST 2, 3                 /* the generations in which a steady node has its seat */
#define LAST 4, 3
#define STANDING 6, 7
#define KNOWS 9, 63                /* two bits for the latest life of each restless node */
#define SAID 15, 3                 /* LOW and HIGH, its own or overheard */
#define VOTED 17, 1                /* for the swap that ends its generation */
#define LASTS 18, 1                /* its proof, or the answers so far */
#define OVERHEARD 29, 1            /* a partner's vote for that swap */
#define COUNTED 19, 1023           /* the tallies that hold a steady node's reply */

#define OFF 0
#define PROVEN 1
#define UNWITNESSED 2
#define SUSPECT 3
#define EMPTY 4

/* Tallies. Each has every restless node's standing, and the latest lives named. */
#define LOW 0
#define HIGH 1
#define SWAP_FROM(g) (2 + (g))
#define PARTNERS(p) (4 + (p))
byte as[PARTNERS(2 * RESTLESS)], latest[PARTNERS(2 * RESTLESS)];

byte proposed, chosen, won, drawn[RESTLESS];
byte named[SWAPS + 1];             /* by generation */
byte lasting[SWAPS + 1];           /* the latest lives with a lasting proof from that generation or an earlier one */
bool mishap, wasStale;
hidden byte i, k, answers, suspects, unwitnessed, shown, lives, ok;
hidden int other;

#define AT(vector, node) (((vector) >> (2 * (node))) & 3)
#define PUT(vector, node, value) vector = (vector & ~(3 << (2 * (node)))) | ((value) << (2 * (node)))
#define COVERS(a, b) (AT(a, 0) >= AT(b, 0) && AT(a, 1) >= AT(b, 1) && AT(a, 2) >= AT(b, 2))
#define LIFE(p) (STEADY(p) -> 0 : AT(GET(p, KNOWS), NODE(p)))
#define SEATED(p, g) (!STEADY(p) || (GET(p, FIRST) <= g && g <= GET(p, LAST)))
#define ANSWERS(p) (GET(p, STANDING) != OFF && GET(p, STANDING) != EMPTY)
#define IS_ANCHORED(g) (g >= UNANCHORED)
#define IN_DOUBT(p) (HAS(SUSPECTS, NODE(p)) -> SUSPECT : UNWITNESSED)
#define FILLS (BIT(2 * WIPES) - 1)

/* A refilled disk's boot comes after its fill, and before any later fill. */
#ifdef ROLLED_BACK
#define IS_BOOT(p) (!IS_WIPED(p) || LIFE(p) == 2)
#define FILL(n) (2 * (n) - 1)
#else
#define IS_BOOT(p) (!IS_WIPED(p))
#define FILL(n) (n)
#endif

inline sort() {
  i = 2 * RESTLESS;
  do
  :: i < PROCESSES - 1 ->
    if
    :: word[i] > word[i + 1] -> other = word[i]; word[i] = word[i + 1]; word[i + 1] = other; i = 2 * RESTLESS
    :: else -> i++
    fi
  :: else -> break
  od;
  skip
}

inline clear(t) {
  as[t] = 0; latest[t] = 0;
  for (i : 2 * RESTLESS .. PROCESSES - 1) { word[i] = word[i] & ~BIT(19 + t) }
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

/* A process never takes a later life of its own node for its own. */
inline learn(p, from) {
  lives = GET(p, KNOWS);
  merge(lives, from);
  if :: !STEADY(p) -> PUT(lives, NODE(p), LIFE(p)) :: else fi;
  SET(p, KNOWS, lives)
}

/* A reply that a tally would drop is as good as lost, so only those that fit the others are added. */
#define FITS_AT(t, p, n) (AT(as[t], n) == OFF || AT(GET(p, KNOWS), n) <= AT(latest[t], n))
#define IS_NEW_TO(t, p) (STEADY(p) -> !HAS(GET(p, COUNTED), t) : AT(as[t], NODE(p)) == OFF)
#define FITS(t, p) (IS_NEW_TO(t, p) && FITS_AT(t, p, 0) && FITS_AT(t, p, 1) && FITS_AT(t, p, 2) \
  && (STEADY(p) || LIFE(p) >= AT(latest[t], NODE(p))))

/* Adds a reply of the standing `shown`, and sets `ok` if the tally is a quorum. */
inline count(t, p) {
  lives = GET(p, KNOWS);
  merge(latest[t], lives);
  if
  :: STEADY(p) -> word[p] = word[p] | BIT(19 + t)
  :: else -> PUT(as[t], NODE(p), shown)
  fi;
  answers = 0; suspects = 0; unwitnessed = 0;
  for (i : 2 * RESTLESS .. PROCESSES - 1) { answers = answers + HAS(GET(i, COUNTED), t) }
  for (i : 0 .. RESTLESS - 1) {
    answers = answers + (AT(as[t], i) != OFF);
    suspects = suspects + (AT(as[t], i) == SUSPECT);
    unwitnessed = unwitnessed || AT(as[t], i) == UNWITNESSED
  }
#ifdef SUSPECT_IS_UNWITNESSED
  unwitnessed = unwitnessed || suspects; suspects = 0;
#endif
  ok = answers == MEMBERS || answers >= MAJORITY + suspects + unwitnessed
}

/* ---- The contested slot ---- */

#if defined(READ) || defined(LIST)
#define IS_READ(t) (t == HIGH)
#else
#define IS_READ(t) false
#endif

/* A reply does not say whether a proof lasts. So seen from a later generation, a boot is in doubt and a fill is no seat. */
#ifdef BEHIND_COUNTS_IN_FULL
#define IS_OUTDATED(p) false
#else
#define IS_OUTDATED(p) (GET(p, GENERATION) < SWAPS && LIFE(p) > 0)
#endif

#if defined(WATCH_NAMES_NO_LIVES)
#define IS_BLIND(t) (t == LOW)
#elif defined(LIST_NAMES_NO_LIVES)
#define IS_BLIND(t) (t == HIGH)
#else
#define IS_BLIND(t) false
#endif

inline answer(t, p) {
  d_step {
    (chosen == SWAPS && !HAS(won, t) && ANSWERS(p) && SEATED(p, SWAPS) && (IS_BLIND(t) -> IS_NEW_TO(t, p) : FITS(t, p))
        && !HAS(GET(p, SAID), 1 - t)
        && (IS_READ(t) -> HAS(won, LOW) && !(IS_OUTDATED(p) && IS_WIPED(p)) : GET(p, GENERATION) == SWAPS)) ->
    printf("step: process %d answers round %d\n", p, t);
    if :: !IS_READ(t) -> SET(p, SAID, GET(p, SAID) | BIT(t)) :: else fi;
    shown = (IS_OUTDATED(p) -> IN_DOUBT(p) : GET(p, STANDING));
#if defined(ROWLESS_NODE_COUNTS)
    shown = (t == HIGH && !IS_OUTDATED(p) -> PROVEN : shown);
#elif defined(LIST)
    shown = (t == HIGH && LIFE(p) > 0 && IS_BOOT(p) -> IN_DOUBT(p) : shown);
#endif
#ifdef NEVER_OUTLIVES
    /* A check of the model: a swap was left half voted and named no fill, and the refilled seat counts in full after it. */
    assert(!(wasStale && IS_WIPED(p) && LIFE(p) == STARTS && shown == PROVEN && AT(lasting[0], NODE(p)) == STARTS));
#endif
    count(t, p);
#ifdef NEVER_COUNTS_AGAIN
    /* Another: a later life completes a bare majority. */
    assert(!(ok && answers == MAJORITY && LIFE(p) > 0));
#endif
    if :: ok -> won = won | BIT(t); clear(t) :: else fi;
    assert(won != BIT(LOW) + BIT(HIGH));
    sort()
  }
}

/* ---- Swaps ---- */

#ifdef NO_LEMMA                    /* so that a planted fault must lead to a wrong answer */
#define LEMMA true
#else
#define LEMMA ((chosen < 1 || COVERS(named[1], lasting[0])) && (chosen < 2 || COVERS(named[SWAPS], lasting[1])))
#endif

/* It names what some process knows, or nothing. */
inline propose(names) {
  d_step {
    proposed == chosen && proposed < SWAPS && (names == 0 || IS_ANCHORED(chosen)) ->
    printf("step: a swap that names %d is proposed\n", names);
    proposed++; named[proposed] = names
  }
}

#ifdef NEVER_OUTLIVES
/* The swap had a vote and was not chosen, and its finisher names more. */
inline amend(p) {
  d_step {
    proposed > chosen && !COVERS(named[proposed], GET(p, KNOWS)) ->
    lives = GET(p, KNOWS); merge(named[proposed], lives); clear(SWAP_FROM(chosen));
    for (k : 0 .. PROCESSES - 1) { wasStale = wasStale || GET(k, VOTED); SET(k, VOTED, 0) }
    sort()
  }
}
#endif

#define OWN_SWAP(p) (GET(p, GENERATION) + 1)
#define OMITS(p) (IS_ANCHORED(GET(p, GENERATION)) && !COVERS(named[OWN_SWAP(p) % (SWAPS + 1)], GET(p, KNOWS)))
#if defined(NO_REFUSAL)
#define REFUSES(p) false
#elif defined(ONLY_THE_FIRST_SWAP_NAMES)
#define REFUSES(p) (OMITS(p) && GET(p, GENERATION) == 0)
#else
#define REFUSES(p) OMITS(p)
#endif
#ifdef NO_HEARSAY
#define HIDES(p) false
#else
#define HIDES(p) (LIFE(p) > 0 && REFUSES(p))
#endif

inline vote(p) {
  d_step {
    ANSWERS(p) && GET(p, GENERATION) < proposed && SEATED(p, GET(p, GENERATION)) && !GET(p, VOTED) && !REFUSES(p) ->
    printf("step: process %d votes for the swap\n", p);
    SET(p, VOTED, 1);
    sort()
  }
}

/* To the proposer, or to a reader. */
inline reveal(p) {
  d_step {
    ANSWERS(p) && GET(p, VOTED) && GET(p, GENERATION) == chosen && !HIDES(p) && FITS(SWAP_FROM(chosen), p) ->
    printf("step: the vote of process %d for the swap is counted\n", p);
    shown = GET(p, STANDING);
    count(SWAP_FROM(chosen), p);
    if :: ok -> clear(SWAP_FROM(chosen)); chosen++; assert(LEMMA) :: else fi;
    sort()
  }
}

#ifdef HEARSAY_IS_CLEAR
#define IS_CLEAR(p) !GET(p, VOTED)
#else
#define IS_CLEAR(p) (!GET(p, VOTED) && !GET(p, OVERHEARD))
#endif

inline askPartners(p) {
  clear(PARTNERS(p));
  shown = GET(p, STANDING);
  SET(p, LASTS, IS_CLEAR(p));
  if
  :: shown != EMPTY -> count(PARTNERS(p), p)
  :: else -> latest[PARTNERS(p)] = GET(p, KNOWS)
  fi
}

#ifdef NO_MARKER
#define IS_KEPT(p, g) (GET(p, LASTS) && IS_ANCHORED(g - 1))
#else
#define IS_KEPT(p, g) (GET(p, LASTS) && IS_ANCHORED(GET(p, GENERATION)))
#endif

/* It may skip a generation. A wiped node begins its refill again. */
inline install(p, g) {
  d_step {
    (g <= chosen && SEATED(p, g) && (GET(p, STANDING) == OFF -> STEADY(p) : GET(p, GENERATION) < g)) ->
    printf("step: process %d learns generation %d\n", p, g);
    if
    :: !IS_ANCHORED(GET(p, GENERATION)) ->
      lives = GET(p, KNOWS) & ~FILLS;
      if :: !STEADY(p) -> PUT(lives, NODE(p), LIFE(p)) :: else fi;
      SET(p, KNOWS, lives)
    :: else
    fi;
#ifdef ONLY_VOTERS_KNOW
    if :: GET(p, VOTED) -> learn(p, named[g]) :: else fi;
#else
    learn(p, named[g]);
#endif
    ok = LIFE(p) == 0 || (GET(p, STANDING) == PROVEN && IS_KEPT(p, g));
    SET(p, GENERATION, g); SET(p, VOTED, 0); SET(p, OVERHEARD, 0);
    if
    :: ok -> SET(p, STANDING, PROVEN)
    :: else -> SET(p, STANDING, (IS_BOOT(p) -> IN_DOUBT(p) : EMPTY)); askPartners(p)
    fi;
    sort()
  }
}

/* ---- Lives ---- */

#ifdef REFILL_COUNTS_VOTERS
#define MAY_COUNT(p, q) true
#else
#define MAY_COUNT(p, q) (GET(p, STANDING) != EMPTY || IS_CLEAR(q))
#endif

/* A refilled seat that has heard of both rivals would help neither, so that step is left out. */
#define IS_OF_USE(p, q) (GET(p, STANDING) != EMPTY || (GET(p, SAID) | GET(q, SAID)) != 3)

/* Partner q syncs the life, unless it knows a later one, and answers with all that it holds. */
inline hear(p, q) {
  d_step {
    (GET(p, STANDING) > PROVEN && (STEADY(q) || NODE(q) != NODE(p)) && ANSWERS(q) && GET(q, GENERATION) == GET(p, GENERATION)
        && SEATED(q, GET(q, GENERATION)) && AT(GET(q, KNOWS), NODE(p)) <= LIFE(p) && FITS(PARTNERS(p), q)
        && MAY_COUNT(p, q) && IS_OF_USE(p, q)) ->
    printf("step: process %d hears %d\n", p, q);
    lives = GET(q, KNOWS); PUT(lives, NODE(p), LIFE(p)); SET(q, KNOWS, lives);
    k = lives; learn(p, k);
    SET(p, SAID, GET(p, SAID) | GET(q, SAID));
#if !defined(EVERY_PROOF_LASTS) && !defined(REFILL_COUNTS_VOTERS)
    SET(p, LASTS, GET(p, LASTS) && IS_CLEAR(q));
#endif
    SET(p, OVERHEARD, GET(p, OVERHEARD) | GET(q, VOTED) | GET(q, OVERHEARD));
    shown = GET(q, STANDING);
    count(PARTNERS(p), q);
    if
    :: ok ->
      printf("step: process %d counts in full\n", p);
      SET(p, STANDING, PROVEN); clear(PARTNERS(p));
      for (k : GET(p, GENERATION) .. SWAPS) {
        if
        :: GET(p, LASTS) && IS_ANCHORED(GET(p, GENERATION)) && LIFE(p) > AT(lasting[k], NODE(p)) -> PUT(lasting[k], NODE(p), LIFE(p))
        :: else
        fi
      }
      assert(LEMMA)
    :: else
    fi;
    sort()
  }
}

/* No number is drawn twice, but a disk that has forgotten may draw a lower one than its node has had. */
inline start(p, n) {
  d_step {
    !STEADY(p) && n <= STARTS && (p >= RESTLESS || drawn[NODE(p)] != 0) && !HAS(drawn[NODE(p)], n) ->
    printf("step: process %d starts life %d\n", p, n);
    drawn[NODE(p)] = drawn[NODE(p)] | BIT(n);
    word[p] = 0;
    SET(p, KNOWS, (IS_WIPED(p) -> FILL(n) : n) << (2 * NODE(p)));
    SET(p, STANDING, (IS_WIPED(p) -> EMPTY : IN_DOUBT(p)));
    askPartners(p);
    sort()
  }
}

#ifdef ROLLED_BACK
/* A refilled disk goes back to when it had just taken the seat, and reboots in its place or beside it. */
inline rollBack(p, from) {
  d_step {
    IS_WIPED(p) && !mishap && NODE(from) == NODE(p) && LIFE(from) == 1 && GET(from, STANDING) == PROVEN ->
    printf("step: process %d is rolled back\n", p);
    mishap = true; k = GET(from, GENERATION);
    word[p] = 0;
    SET(p, GENERATION, k); SET(p, STANDING, IN_DOUBT(p)); SET(p, KNOWS, 2 << (2 * NODE(p)));
    learn(p, named[k]);
    askPartners(p);
    sort()
  }
}
#endif

proctype process(byte me) {
end:
  do
  :: vote(me) :: reveal(me) :: propose(GET(me, KNOWS)) :: start(me, 1) :: hear(RESTLESS, me)
#ifndef ONLY_LEMMA
  :: answer(LOW, me) :: answer(HIGH, me) :: install(me, 1)
#endif
#if SWAPS > 1
  :: install(me, 2)
#endif
#if RESTLESS > 1
  :: hear((RESTLESS + 1), me)
#endif
#if RESTLESS > 2
  :: hear((RESTLESS + 2), me)
#endif
#if STARTS > 1 || defined(ROLLED_BACK)
  :: start(me, 2) :: hear(0, me) :: hear((1 % RESTLESS), me)
#endif
#ifdef ROLLED_BACK
  :: rollBack(me, RESTLESS)
#endif
#ifdef NEVER_OUTLIVES
  :: amend(me)
#endif
  od
}

/* Each swap takes the next NEW places. */
init {
  byte p, holder[PLACES];
  d_step {
    for (p : 0 .. RESTLESS - 1) { SET(p, STANDING, PROVEN) }
    for (p : 0 .. PLACES + SWAPS * NEW - 1) {
      k = (p < PLACES -> 0 : 1 + (p - PLACES) / (NEW + !NEW));
      if :: k > 0 -> SET(holder[p % PLACES], LAST, k - 1) :: else fi;
      holder[p % PLACES] = 2 * RESTLESS + p;
      SET(2 * RESTLESS + p, FIRST, k); SET(2 * RESTLESS + p, LAST, SWAPS); SET(2 * RESTLESS + p, STANDING, (k == 0 -> PROVEN : OFF))
    }
    sort()
  }
  atomic { for (p : 0 .. PROCESSES - 1) { run process(p) } }
end:
  do
  :: propose(0)
  od
}
