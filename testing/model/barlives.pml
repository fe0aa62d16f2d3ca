/*
 * When may a bar succeed in an anchored cell whose seats have changed hands, and are never renewed?
 *
 * A vote for the server's attach may have been lost with a disk, after a proposer saw it. That proposer may override the
 * members' veto at any later time. But it needs a quorum of promises, and some present life holds each such promise.
 * So the bar counts its answers by their lives, needs each life proven or known to all, and closes the slot only if one shows a promise
 * or a vote. An idle cell takes no write. bar.pml has the rest of the rules.
 *
 * The first RESTLESS nodes each start once on an empty or old disk. Their originals run on, and
 * may never hear of the bar. Ballot 1 is the anchor's, and needs no promises. A life that is not proven when the bar
 * begins defers attaches, as barproof.pml shows. Node 0 may have an old disk that has not rejoined, or even lacks the row.
 */
#ifndef RESTLESS
#define RESTLESS 1                 /* at most 2 */
#endif
#ifndef BALLOTS
#define BALLOTS 2
#endif
#include "quorum.h"
#define ALL (MEMBERS + RESTLESS)
#define NODE(p) ((p) % MEMBERS)
#define IS_LATER(p) ((p) >= MEMBERS)

#define OTHER 1
#define ATTACH 2
#define OVERRIDE 3
#define EFFECT(value) (value == OTHER -> OTHER : ATTACH)

typedef Process { unsigned on : 1; unsigned proven : 1; unsigned marked : 1; unsigned knows : 2; unsigned promise : 2; unsigned vote : 2 }
Process process[ALL];

/* Each has the nodes that have answered, those of them that did so in their first life, and the later lives named. */
typedef Tally { unsigned nodes : 5; unsigned first : 2; unsigned named : 2; unsigned highest : 2 }
#define SEARCH 0
#define PROOF(m) (BALLOTS + 1 + (m))
Tally tally[BALLOTS + 1 + RESTLESS];
byte sent[BALLOTS + 1], chosen;
bool countsUnproven, someAreUnaware, begun, showsVote, showsPromise, succeeded;
hidden byte i;

#define FIRST_BIT(p) ((p) < RESTLESS -> BIT(p) : 0)
#define IS_NEW_TO(t, p) (!HAS(tally[t].nodes, NODE(p)))
#define FITS(t, p) (IS_NEW_TO(t, p) && (process[p].knows & tally[t].first) == 0 && (tally[t].named & FIRST_BIT(p)) == 0)
#define IS_QUORUM(t) (COUNT(tally[t].nodes) >= MAJORITY)

inline count(t, p) {
  tally[t].nodes = tally[t].nodes | BIT(NODE(p));
  tally[t].first = tally[t].first | FIRST_BIT(p);
  tally[t].named = tally[t].named | process[p].knows
}

inline clear(t) { tally[t].nodes = 0; tally[t].first = 0; tally[t].named = 0; tally[t].highest = 0 }

inline promiseTo(p, b) {
  d_step {
    b <= BALLOTS && process[p].proven && !sent[b] && !IS_QUORUM(b % (BALLOTS + 1)) && process[p].promise < b && FITS(b % (BALLOTS + 1), p) ->
    printf("step: process %d promises ballot %d\n", p, b);
    process[p].promise = b;
    tally[b].highest = (process[p].vote > tally[b].highest -> process[p].vote : tally[b].highest);
    count(b, p)
  }
}

#define MAY_SEND(b, value) (tally[b].highest == 0 -> value != OVERRIDE : EFFECT(value) == EFFECT(sent[tally[b].highest]))
inline propose(b, value) {
  d_step {
    !sent[b] && (b == 1 || IS_QUORUM(b)) && MAY_SEND(b, value) ->
    printf("step: ballot %d proposes %d\n", b, value);
    sent[b] = value; clear(b)
  }
}

inline accept(p, b) {
  d_step {
    (b <= BALLOTS && process[p].proven && sent[b % (BALLOTS + 1)] && process[p].promise <= b && process[p].vote < b
        && !(process[p].marked && sent[b % (BALLOTS + 1)] == ATTACH)) ->
    printf("step: process %d votes in ballot %d\n", p, b);
    process[p].promise = b; process[p].vote = b;
    if :: FITS(b, p) -> count(b, p) :: else fi;
    if :: IS_QUORUM(b) -> chosen = chosen | BIT(EFFECT(sent[b])); clear(b) :: else fi
  }
}

/* A member learns of node 0's life in another cell. */
inline overhear(q) {
  d_step { NODE(q) != 0 -> process[q].knows = process[q].knows | 1; process[MEMBERS].on = 1; process[MEMBERS].knows = process[MEMBERS].knows | 1 }
}

/* Either kind of disk has forgotten everything, and hears a quorum of the others. */
inline hear(m, q) {
  d_step {
    m < RESTLESS && NODE(q) != m && !process[(MEMBERS + m) % ALL].proven && process[q].proven && FITS(PROOF(m % RESTLESS), q) ->
    printf("step: the later life of node %d hears %d\n", m, q);
    i = MEMBERS + m;
    process[q].knows = process[q].knows | BIT(m);
    process[i].on = 1; process[i].knows = process[i].knows | process[q].knows;
    process[i].promise = (process[q].promise > process[i].promise -> process[q].promise : process[i].promise);
    process[i].vote = (process[q].vote > process[i].vote -> process[q].vote : process[i].vote);
    count(PROOF(m), q);
    if :: IS_QUORUM(PROOF(m)) -> process[i].proven = 1; process[i].marked = process[i].marked | begun; clear(PROOF(m)) :: else fi
  }
}

#ifdef EARLIER_LIFE_IS_SEARCHED
#define MAY_SEARCH(p) IS_NEW_TO(SEARCH, p)
#else
#define MAY_SEARCH(p) FITS(SEARCH, p)
#endif
#define SPEAKS(p) (process[p].proven || (process[p].on && NODE(p) == 0))
#ifdef UNPROVEN_LIFE_IS_SEARCHED
#define IS_WHOLE (COUNT(tally[SEARCH].nodes) == MEMBERS)
#else
#define IS_WHOLE (COUNT(tally[SEARCH].nodes) == MEMBERS && !(countsUnproven && someAreUnaware))
#endif

/* A node saves the bar as it answers. */
inline search(p) {
  d_step {
    SPEAKS(p) && MAY_SEARCH(p) ->
    printf("step: process %d is searched\n", p);
    begun = true; process[p].marked = 1;
    countsUnproven = countsUnproven || !process[p].proven;
    someAreUnaware = someAreUnaware || !HAS(process[p].knows, 0);
    showsVote = showsVote || (process[p].vote && sent[process[p].vote] != OTHER);
#ifndef PROMISES_ARE_IGNORED
    showsPromise = showsPromise || process[p].promise;
#endif
    count(SEARCH, p)
  }
}

#define MUST_CLOSE (showsVote || (showsPromise && tally[SEARCH].named != 0))

proctype member(byte me) {
end:
  do
  :: promiseTo(me, 2) :: promiseTo(me, 3) :: accept(me, 1) :: accept(me, 2) :: accept(me, 3) :: hear(0, me) :: hear(1, me) :: search(me)
  :: overhear(me)
  od
}

init {
  byte p;
  atomic {
    for (p : 0 .. MEMBERS - 1) { process[p].proven = 1 }
    for (p : 0 .. ALL - 1) { run member(p) }
  }
end:
  do
  :: propose(1, ATTACH) :: propose(2, OTHER) :: propose(2, ATTACH) :: propose(2, OVERRIDE)
#if BALLOTS > 2
  :: propose(3, OTHER) :: propose(3, ATTACH) :: propose(3, OVERRIDE)
#endif
  :: d_step { !succeeded && IS_WHOLE && (!MUST_CLOSE || HAS(chosen, OTHER)) -> succeeded = true }
  :: assert(!(succeeded && HAS(chosen, ATTACH)))
#ifdef NEVER_SKIPS_THE_WRITE
  :: assert(!(succeeded && chosen == 0 && tally[SEARCH].named != 0))
#endif
  od
}
