/*
 * May an original that has slept through a bar get the barred server attached, once it takes its seat back?
 *
 * Node 0 has an original, in life 0, and a successor in life 1: a clone, or with FILL a wiped disk. The original never
 * hears of the bar, and may vote for the attach at any time. It may then return in life 2. After the bar, node 1 may
 * reboot, and nodes 1 and 2 may lose their disks. A proposer that sees the vote overrides the veto.
 *
 *   1. A search that finds the slot blank, in one set of lives, shows that no attach was chosen or can be without an override.
 *   2. The bar then searches again. Each member first saves that the bar is settled, and from then on refuses overrides.
 *   3. A member on another disk votes for no attach or override until it has checked for bars.
 *      barproof.pml and cellproof.pml show that such a check fetches what a search has saved.
 *   4. A refill forgets its own disk's votes, and no proof takes those of a process that it knows to be superseded.
 *
 * With UNSETTLED there is no second search, and rule 4 alone must do. A search that finds a pledge closes the slot, which
 * barlives.pml checks, so here it just fails, and no pledge comes before the first search has ended.
 * A proof is one step. Ballot 1 is the anchor's, and needs no promises.
 */
#define MEMBERS 5
#include "quorum.h"
#define SUCCESSOR MEMBERS
#define NODE(p) ((p) % MEMBERS)
#define EVERY (BIT(MEMBERS) - 1)

#define ATTACH 1
#define OVERRIDE 2
#define BARRED 1
#define SETTLED 2

/* `knows` is the latest life of node 0 that it knows, or has. */
typedef Process { unsigned on : 1; unsigned doubts : 1; unsigned roster : 2; unsigned knows : 2; unsigned promise : 2; unsigned vote : 2 }
Process process[MEMBERS + 1];

/* `own` is the life in which node 0 answered, and `named` the latest that any answer names. */
typedef Tally { unsigned nodes : 5; unsigned own : 2; unsigned named : 2; unsigned showsVote : 1 }
#define SEARCH 0
#define PROMISES 3
Tally tally[4];
byte search = BARRED, second, changed, unsaved;
bool succeeded, chosen;
hidden byte i;

#define FITS(t, p) (!HAS(tally[t].nodes, NODE(p)) && \
    (NODE(p) == 0 -> process[p].knows >= tally[t].named : (!HAS(tally[t].nodes, 0) || process[p].knows <= tally[t].own)))
#define IS_BLANK(p) (process[p].promise == 0 && process[p].vote == 0)

inline count(t, p) {
  tally[t].nodes = tally[t].nodes | BIT(NODE(p));
  tally[t].own = (NODE(p) == 0 -> process[p].knows : tally[t].own);
  tally[t].named = (process[p].knows > tally[t].named -> process[p].knows : tally[t].named)
}

inline clear(t) { tally[t].nodes = 0; tally[t].own = 0; tally[t].named = 0; tally[t].showsVote = 0 }

inline promiseTo(p) {
  d_step {
    process[p].on && search > BARRED && !second && process[p].promise < 2 && FITS(PROMISES, p) ->
    printf("step: process %d promises\n", p);
    process[p].promise = 2;
    tally[PROMISES].showsVote = tally[PROMISES].showsVote || process[p].vote;
    count(PROMISES, p);
    if
    :: COUNT(tally[PROMISES].nodes) >= MAJORITY -> second = (tally[PROMISES].showsVote -> OVERRIDE : ATTACH); clear(PROMISES)
    :: else
    fi
  }
}

#define VALUE(b) (b == 1 -> ATTACH : second)
#ifdef OVERRIDE_PASSES_THE_MARK
#define VETOES(p, value) (value == ATTACH && process[p].roster >= BARRED)
#else
#define VETOES(p, value) (process[p].roster >= value)
#endif
#ifdef OVERRIDE_IS_NOT_DEFERRED
#define DEFERS(p, value) (process[p].doubts && value == ATTACH)
#else
#define DEFERS(p, value) process[p].doubts
#endif

inline accept(p, b) {
  d_step {
    (process[p].on && search > BARRED && VALUE(b) && process[p].promise <= b && process[p].vote < b
        && !VETOES(p, VALUE(b)) && !DEFERS(p, VALUE(b))) ->
    printf("step: process %d votes in ballot %d\n", p, b);
    process[p].promise = b; process[p].vote = b;
    if :: FITS(b, p) -> count(b, p) :: else fi;
    chosen = chosen || COUNT(tally[b].nodes) >= MAJORITY
  }
}

#ifdef SUPERSEDED_IS_FETCHED
#define IS_FETCHED(p, q) true
#else
#define IS_FETCHED(p, q) (NODE(q) != 0 || process[q].knows >= process[p].knows)
#endif

inline fetch(p, q) {
  if
  :: IS_FETCHED(p, q) ->
     process[p].promise = (process[q].promise > process[p].promise -> process[q].promise : process[p].promise);
     process[p].vote = (process[q].vote > process[p].vote -> process[q].vote : process[p].vote)
  :: else
  fi;
  process[p].knows = (process[q].knows > process[p].knows -> process[q].knows : process[p].knows)
}

/* Members 2 to 4 are alike, so the one that a proof misses is 1 or 4. */
inline prove(p, life, missed) {
  process[p].on = 1; process[p].knows = life;
  for (i : 1 .. MEMBERS - 1) {
    if :: i != missed -> fetch(p, i); process[i].knows = life :: else fi
  }
  i = 0
}

#if defined(FILL) && !defined(REFILL_KEEPS_VOTES)
#define KEPT(vote) 0
#else
#define KEPT(vote) vote
#endif

inline takeSeat(missed) {
  if
  :: d_step {
       !process[SUCCESSOR].on && process[0].knows == 0 ->
       printf("step: the successor takes the seat\n");
       prove(SUCCESSOR, 1, missed)
     }
  :: d_step {
       process[SUCCESSOR].on && process[0].knows == 0 ->
       printf("step: the original takes the seat back\n");
       process[SUCCESSOR].on = 0; process[0].vote = KEPT(process[0].vote);
#ifdef FILL
       process[0].roster = BARRED; /* Its name was taken, so it checks for bars. */
#endif
       prove(0, 2, missed)
     }
  fi
}

/* It hears the original first, when it knows least. */
inline change(q, forgets) {
  d_step {
    succeeded && !unsaved && changed == q - 1 && !second && tally[PROMISES].nodes == 0 ->
    printf("step: node %d starts again, and forgets: %d\n", q, forgets);
    changed++; process[q].doubts = 1;
    if :: forgets -> process[q].roster = 0; process[q].knows = 0; process[q].promise = 0; process[q].vote = 0 :: else fi;
    fetch(q, 0); fetch(q, 3 - q); fetch(q, 3); fetch(q, 4)
  }
}

inline check(q) {
  d_step { process[q].doubts -> process[q].doubts = 0; process[q].roster = process[4].roster }
}

#ifdef UNSETTLED
#define LAST_SEARCH BARRED
#else
#define LAST_SEARCH SETTLED
#endif
#ifdef SECOND_SEARCH_IS_BLIND
#define PASSES(p) (search == SETTLED || IS_BLANK(p))
#else
#define PASSES(p) IS_BLANK(p)
#endif
#define IS_ASKED(p) (!succeeded && process[p].on && process[p].knows > 0 && FITS(SEARCH, p) && (tally[SEARCH].nodes == 0 || process[p].knows == tally[SEARCH].named))

inline answer(p) {
  printf("step: process %d answers search %d\n", p, search);
#ifdef MARK_IS_SAVED_LAST
  if :: search == SETTLED && NODE(p) != 0 -> unsaved = unsaved | BIT(p) :: else -> process[p].roster = search fi;
#else
  process[p].roster = search;
#endif
  count(SEARCH, p);
  if
  :: tally[SEARCH].nodes == EVERY -> succeeded = search == LAST_SEARCH; search++; clear(SEARCH)
  :: else
  fi
}

proctype member(byte me) {
end:
  do
  :: promiseTo(me) :: accept(me, 1) :: accept(me, 2)
  :: d_step { IS_ASKED(me) && PASSES(me) -> answer(me) }
  :: d_step { HAS(unsaved, me) -> unsaved = unsaved & ~BIT(me); process[me].roster = SETTLED }
  :: d_step { NODE(me) != 0 && process[SUCCESSOR].on && process[me].knows == 0 -> process[me].knows = 1 }
  :: d_step { NODE(me) != 0 && process[0].knows == 2 -> process[me].knows = 2 }
  od
}

init {
  byte p;
  atomic {
    for (p : 0 .. MEMBERS - 1) { process[p].on = 1 }
    for (p : 0 .. MEMBERS) { run member(p) }
  }
end:
  do
  :: takeSeat(1) :: takeSeat(4) :: change(1, false) :: check(1) :: check(2)
#ifndef NOBODY_FORGETS
  :: change(1, true) :: change(2, true)
#endif
  :: assert(!(succeeded && !unsaved && chosen))
#ifdef NEVER_OVERRIDES
  :: assert(!(succeeded && second == OVERRIDE))
#endif
  od
}
