/*
 * The members and drivers of one slot, n+1, shared by voting.pml and catchup.pml.
 *
 * Every ballot has a driver of its own. Any request that could have been sent may arrive at any time,
 * any number of times or never, and its reply may be lost.
 */
#include "quorum.h"

#ifndef LIGHT
#define LIGHT 1                    /* ballots promised without a sync */
#endif
#ifndef DURABLE
#define DURABLE 1                  /* higher ballots, promised with one */
#endif
#ifndef ROLLBACKS
#define ROLLBACKS (MEMBERS - MAJORITY) /* members 0 .. ROLLBACKS-1 may get an old disk */
#endif
#ifndef LAGGARDS
#define LAGGARDS 0                 /* the last LAGGARDS members start without state n */
#endif

#define NONE 0
#define TAKEOVER 1                 /* "ballot 0": the lowest, with no first phase */
#define TOP_LIGHT (TAKEOVER + LIGHT)
#define TOP (TOP_LIGHT + DURABLE)

#define CURRENT 0
#define INTACT 1
#define SUSPECT 2

/* A member's record of the cell. While it is behind, its promise is for some earlier slot. */
typedef Record { unsigned behind : 1; unsigned promise : 3; unsigned vote : 3 }
Record live[MEMBERS];
Record disk[MEMBERS];
byte standing[MEMBERS];

/* A driver tallies promises until it has a value, and then the votes that anybody has been shown. */
typedef Ballot { byte yes; byte firm; unsigned highestVote : 3; unsigned value : 3; unsigned won : 1 }
Ballot ballot[TOP + 1];
byte chosen;

hidden byte i;

#define COPY(to, from) to.behind = from.behind; to.promise = from.promise; to.vote = from.vote
#define SYNC(m) COPY(disk[m], live[m])

#if defined(NO_FLOOR_AFTER_REBOOT)
#define ABOVE_FLOOR(m, b) true
#elif defined(FLOOR_ENDS_ON_LEARNING)
byte floorEnded;
#define ABOVE_FLOOR(m, b) (standing[m] == CURRENT || b > TOP_LIGHT || HAS(floorEnded, m))
#else
#define ABOVE_FLOOR(m, b) (standing[m] == CURRENT || b > TOP_LIGHT)
#endif
#define ADMITS(m, b) (b <= TOP && b >= live[m].promise && ABOVE_FLOOR(m, b))

#ifdef TAKEOVER_IGNORES_PROMISE
#define UNTOUCHED(m) (live[m].vote == NONE)
#else
#define UNTOUCHED(m) (live[m].vote == NONE && live[m].promise == NONE)
#endif
#ifdef TAKEOVER_ON_ANY_STANDING
#define MAY_TAKE_OVER(m) (!live[m].behind && UNTOUCHED(m))
#else
#define MAY_TAKE_OVER(m) (!live[m].behind && UNTOUCHED(m) && standing[m] == CURRENT)
#endif

#ifdef BEHIND_PROMISES_COUNT
#define PROMISED_THIS_SLOT(m) true
#else
#define PROMISED_THIS_SLOT(m) (!live[m].behind)
#endif

inline tally(m, b) {
  ballot[b].yes = ballot[b].yes | BIT(m);
  ballot[b].firm = ballot[b].firm | (standing[m] == SUSPECT -> 0 : BIT(m))
}

inline clearTally(b) { ballot[b].yes = 0; ballot[b].firm = 0; ballot[b].highestVote = NONE }

inline makePromise(m, b) {
#if defined(NO_PROMISE_IS_SYNCED)
  live[m].promise = b
#elif defined(REPEATED_PROMISE_SKIPS_SYNC)
  if
  :: b > TOP_LIGHT && live[m].promise != b -> live[m].promise = b; SYNC(m)
  :: else -> live[m].promise = b
  fi
#else
  live[m].promise = b;
  if
  :: b > TOP_LIGHT -> SYNC(m)
  :: else
  fi
#endif
}

inline castVote(m, b) {
  live[m].vote = b;
  live[m].promise = (b > live[m].promise -> b : live[m].promise);
#ifndef VOTE_SHOWN_BEFORE_SYNC
  SYNC(m)
#endif
}

/* A Prepare names only the cell, so a member that is behind promises too. That reply is not counted. */
inline queryBehind(m, b) { d_step { ADMITS(m, b) && live[m].behind -> makePromise(m, b) } }

inline query(m, b) {
  d_step {
    ADMITS(m, b) && ballot[b].value == NONE && PROMISED_THIS_SLOT(m) ->
    makePromise(m, b);
    tally(m, b);
    if
    :: live[m].vote > ballot[b].highestVote -> ballot[b].highestVote = live[m].vote
    :: else
    fi
  }
}

/* A driver's own value is its ballot number. It may wait for more replies than a quorum. */
inline propose(b) {
  d_step {
    b <= TOP && ballot[b].value == NONE && QUORUM(ballot[b].yes, ballot[b].firm) ->
    ballot[b].value = (ballot[b].highestVote == NONE -> b : ballot[ballot[b].highestVote].value);
    clearTally(b)
  }
}

/* A vote reaches someone, in the reply to an Accept or to any Prepare. */
inline reveal(m) {
  i = live[m].vote;
  if
  :: !ballot[i].won ->
    tally(m, i);
    if
    :: QUORUM(ballot[i].yes, ballot[i].firm) ->
      assert(chosen == NONE || chosen == ballot[i].value);
      chosen = ballot[i].value;
      ballot[i].won = true;
      clearTally(i)
    :: else
    fi
  :: else
  fi
}

/* From the ballot's driver, or from a reader that repeats a vote it saw. Being shown never helps
   agreement, so every vote is shown at once. */
inline accept(m, b) {
  d_step { ADMITS(m, b) && !live[m].behind && ballot[b].value != NONE -> castVote(m, b); reveal(m) }
}

/* The vote that a takeover Prepare casts. Its promise is a `query` step that may follow. */
inline takeOver(m) { d_step { MAY_TAKE_OVER(m) -> castVote(m, TAKEOVER); reveal(m) } }

inline learn(m, carry) {
  d_step {
    live[m].behind ->
    live[m].behind = false;
    live[m].promise = (carry -> live[m].promise : NONE);
#ifdef FLOOR_ENDS_ON_LEARNING
    floorEnded = floorEnded | BIT(m)
#endif
  }
}

inline serve(m) {
  if
  :: accept(m, 1) :: accept(m, 2) :: accept(m, 3) :: accept(m, 4) :: accept(m, 5)
  :: query(m, 2) :: query(m, 3) :: query(m, 4) :: query(m, 5)
  :: queryBehind(m, 2) :: queryBehind(m, 3) :: queryBehind(m, 4) :: queryBehind(m, 5)
  :: takeOver(m)
  fi
}

/* Runs the drivers, and the including model's `member` for every member. */
#if MEMBERS == 3
#define ANY_MEMBER ANY_OF_3
#else
#define ANY_MEMBER ANY_OF_5
#endif
inline runSlot() {
  d_step {
    ballot[TAKEOVER].value = TAKEOVER;
    for (i : MEMBERS - LAGGARDS .. MEMBERS - 1) { live[i].behind = true; SYNC(i) }
    skip
  }
  do
  ANY_MEMBER(member)
  :: propose(2) :: propose(3) :: propose(4) :: propose(5)
  od
}
