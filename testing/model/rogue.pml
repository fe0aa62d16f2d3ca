/*
 * Can a proposer that sends whatever it likes have one slot decided twice?
 *
 * Members sign their promises, endorsements and votes. The proposer keeps every signed word for ever, and shows any of
 * them to any member. A key holder, whom members trust, runs an honest round in the ballot KEY, which the proposer may use too.
 *
 * Members that decide a slot again (OpenSlot) promise, endorse, vote and learn by the same four steps, which are open at any
 * time and for any ballot and value. So the search covers them, though not that they end. provenmove.pml has carried moves,
 * and signedstate.pml has signed states.
 */
#ifndef N
#define N 3
#endif
#ifndef BALLOTS
#define BALLOTS 3
#endif
#ifndef KEY
#define KEY 0
#endif
#define NONE 0
#define COUNT(x) (((x) & 1) + ((x) >> 1 & 1) + ((x) >> 2 & 1) + ((x) >> 3 & 1) + ((x) >> 4 & 1))
#define QUORUM(x) (2 * COUNT(x) > N)
#define AT(b, v) (2 * (b) + (v) - 1)
#define SIZE (2 * BALLOTS + 2)

byte promised[N], votedIn[N], votedFor[N];
bool mayEndorse[N], ofKeyHolder[N];         /* kept only in memory */

byte endorsed[SIZE], voted[SIZE];           /* who has signed that, for each ballot and value */
byte endorsedAfter[(BALLOTS + 1) * N];      /* the vote that such a word shows, or 0 */
byte keyPromises, keySaw, keyValue;
byte learned;
hidden byte i, q, c, top, sets;
hidden byte ok;

inline justified(b, v) {
  ok = false;
#ifdef PROMISES_ARE_ENOUGH
  sets = endorsed[AT(b, 1)] | endorsed[AT(b, 2)];
#else
  sets = endorsed[AT(b, v)];
#endif
  for (q : 0 .. (1 << N) - 1) {
    top = 0;
    for (i : 0 .. N - 1) {
      top = ((q >> i & 1) && endorsedAfter[b * N + i] > top -> endorsedAfter[b * N + i] : top)
    }
#ifdef EARLIER_VOTES_ARE_IGNORED
    top = 0;
#endif
    for (c : 1 .. b - 1) {                  /* any member's vote for the value will do, if none of the quorum's is later */
      top = (voted[AT(c, v)] && top / 2 <= c -> 0 : top)
    }
    ok = ok || (QUORUM(q) && (q & ~sets) == 0 && top == 0)
  }
}

inline vote(b, v) {
  if
  :: promised[m] <= b && votedIn[m] < b ->
     assert(voted[AT(b, 3 - v)] == 0);      /* or a later proposer could not tell which value had won */
     mayEndorse[m] = false; ofKeyHolder[m] = false; promised[m] = b; votedIn[m] = b; votedFor[m] = v; voted[AT(b, v)] = voted[AT(b, v)] | 1 << m
  :: else
  fi
}

#ifdef KEY_HOLDER_TAKES_ANY_PROMISE
#define SERVES_KEY_HOLDER true
#else
#define SERVES_KEY_HOLDER (ofKeyHolder[m] || votedIn[m] == KEY)
#endif

#ifdef KEY_HOLDERS_PROMISE_IS_ENDORSED
#define OPEN_TO_ALL true
#else
#define OPEN_TO_ALL false
#endif

#ifdef RESTART_SERVES_KEY_HOLDER
#define AFTER_RESTART true
#else
#define AFTER_RESTART false
#endif

#ifdef DECISION_IS_BELIEVED
#define PROVEN(b, v) true
#else
#define PROVEN(b, v) QUORUM(voted[AT(b, v)])
#endif

#define OWN_VOTE (votedIn[m] == 0 -> 0 : AT(votedIn[m], votedFor[m]))

inline step(b, v) {
  if
  :: d_step { b > promised[m] -> promised[m] = b; mayEndorse[m] = true; ofKeyHolder[m] = false }
  :: d_step {
       promised[m] == b && mayEndorse[m] ->
       mayEndorse[m] = false; endorsed[AT(b, v)] = endorsed[AT(b, v)] | 1 << m; endorsedAfter[b * N + m] = OWN_VOTE
     }
  :: d_step { justified(b, v); if :: ok || voted[AT(b, v)] -> vote(b, v) :: else fi }
  :: d_step { PROVEN(b, v) -> assert(learned == NONE || learned == v); learned = v }
  fi
}

active [N] proctype member() {
  byte m = _pid;
  end: do
  :: step(1, 1) :: step(1, 2)
#if BALLOTS > 1
  :: step(2, 1) :: step(2, 2)
#endif
#if BALLOTS > 2
  :: step(3, 1) :: step(3, 2)
#endif
#ifdef RESTART_ENDORSES_AGAIN
  :: mayEndorse[m] = true
#else
  :: d_step { mayEndorse[m] = false; ofKeyHolder[m] = AFTER_RESTART }   /* a restart */
#endif
#if KEY > 0
  :: d_step {
       keyValue == NONE && (promised[m] < KEY || (promised[m] == KEY && SERVES_KEY_HOLDER)) ->
       if
       :: promised[m] < KEY -> promised[m] = KEY; mayEndorse[m] = OPEN_TO_ALL; ofKeyHolder[m] = true
       :: else
       fi;
       keyPromises = keyPromises | 1 << m; keySaw = (OWN_VOTE > keySaw -> OWN_VOTE : keySaw)
     }
  :: d_step { keyValue == NONE && QUORUM(keyPromises) -> keyValue = (keySaw == 0 -> 1 : keySaw % 2 + 1) }
  :: d_step { keyValue != NONE -> vote(KEY, keyValue) }
#endif
#ifdef NEVER_DECIDES
  :: assert(learned == NONE)
#endif
  od
}
