/*
 * When may a bar succeed, if no veto is to block a slot?
 *
 * One slot, in which any proposer may want an attach of the server. Members that have the bar veto that
 * value, unless it is sent as an override. Every quorum of promises lets its proposer send something that
 * no member vetoes. The bar may end at any step. A ballot begins once the one before has its value.
 */
#ifndef MEMBERS
#define MEMBERS 3
#endif
#ifndef BALLOTS
#define BALLOTS 3                  /* the first is the kept one */
#endif
#define QUORUM (MEMBERS / 2 + 1)

#define OTHER 1
#define ATTACH 2
#define OVERRIDE 3
#define EFFECT(value) (value == OTHER -> OTHER : ATTACH)

byte promised[MEMBERS], votedIn[MEMBERS];
#ifndef WIPES
#define WIPES (MEMBERS - QUORUM)
#endif
bool wiped[MEMBERS];
byte wipes;

/* A member on an old disk rejoins and votes again. It has lost its only vote, which no other member had. */
#ifndef OLD_DISKS
#define OLD_DISKS 0
#endif
bool rejoined[MEMBERS], votedTwice[MEMBERS];
byte rejoins;

/* Members are alike, so the bar marks them in order, and then searches them in order. */
byte marked, searched;

/* By ballot. */
byte sent[BALLOTS + 1], highest[BALLOTS + 1], promises[BALLOTS + 1], votes[BALLOTS + 1];

byte chosen;
bool mustClose, succeeded;

#define OPEN(m) (votedIn[m] > 1 || (votedIn[m] == 1 && sent[1] != OTHER))

#ifdef WIPED_HAS_NO_VOTE
#define LOST(m) false
#elif defined(REJOINED_HAS_NO_VOTE)
#define LOST(m) wiped[m]
#else
#define LOST(m) (wiped[m] || rejoined[m])
#endif

#ifdef QUORUM_OF_MARKS
#define ENOUGH QUORUM
#else
#define ENOUGH MEMBERS
#endif

inline promise(m, b) {
  promised[m] = b; promises[b]++;
  highest[b] = (votedIn[m] > highest[b] -> votedIn[m] : highest[b])
}

inline vote(m, b) {
  votedTwice[m] = OLD_DISKS > 0 && votedIn[m] > 0;
  promised[m] = b; votedIn[m] = b; votes[b]++;
  if
  :: votes[b] == QUORUM -> assert(chosen == 0 || chosen == EFFECT(sent[b])); chosen = EFFECT(sent[b])
  :: else
  fi
}

inline propose(b) {
  if
  :: highest[b] == 0 -> sent[b] = ATTACH
  :: highest[b] == 0 -> sent[b] = OTHER
  :: highest[b] > 0 -> sent[b] = sent[highest[b]]
#ifdef VETOED_VOTES_ARE_IGNORED
  :: highest[b] > 0 -> sent[b] = OTHER
#else
  :: highest[b] > 0 && sent[highest[b]] == ATTACH -> sent[b] = OVERRIDE
#endif
  fi
}

init {
  byte m, b;
  do
  :: atomic {
       select(m : 0 .. MEMBERS - 1); select(b : 1 .. BALLOTS);
       if
       :: b > 1 && sent[b - 1] && !sent[b] && promises[b] < QUORUM && !wiped[m] && promised[m] < b -> promise(m, b)
       :: !sent[b] && (b == 1 || promises[b] >= QUORUM) -> propose(b); promises[b] = 0; highest[b] = 0
       :: sent[b] && !wiped[m] && promised[m] <= b && votedIn[m] < b && !(m < marked && sent[b] == ATTACH) -> vote(m, b)
       :: wipes < WIPES && !wiped[m] -> wipes++; wiped[m] = true; promised[m] = 0; votedIn[m] = 0
       :: rejoins < OLD_DISKS && votedIn[m] > 0 && votes[votedIn[m]] == 1 && !votedTwice[m] ->
          rejoins++; rejoined[m] = true; votes[votedIn[m]] = 0; votedIn[m] = 0
       :: marked < ENOUGH -> marked++
       :: marked == ENOUGH && m == searched && m < ENOUGH -> searched++; mustClose = mustClose || LOST(m) || OPEN(m)
       :: searched == ENOUGH && (!mustClose || chosen == OTHER) -> succeeded = true
       :: else
       fi;
       assert(!(succeeded && chosen == ATTACH));
       m = 0; b = 0
     }
  od
}
