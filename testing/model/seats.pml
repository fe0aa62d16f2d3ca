/*
 * Reads and durability while seats change. Four nodes decide three slots, whose member sets are
 * SEATS1 to SEATS3. Each slot has one value, as voting.pml shows. One node may get an old disk at any
 * time, any number of times, which also brings back seats that it had given up.
 *
 * One read begins at any moment, from any earlier state as its idea of where the cell is. It must not
 * answer from a state older than the newest one decided when it began.
 */
#include "quorum.h"

/* Seats 0 to 3 are on nodes 0 to 3. Seats 4 and 5 are second seats on nodes 0 and 1. */
#define A 1
#define B 2
#define C 4
#define D 8
#define A2 16
#define B2 32
#define NODES 4
#define ON_NODE(x) (x == 0 -> A + A2 : (x == 1 -> B + B2 : BIT(x)))

#ifndef OLD_DISKS
#define OLD_DISKS A                /* the nodes that may be rolled back */
#endif
#define LAST 3
#define SEATS0 (A + B + C)
#ifndef SEATS1
#define SEATS1 (A + B + D)
#endif
#ifndef SEATS2
#define SEATS2 SEATS1
#endif
#ifndef SEATS3
#define SEATS3 SEATS2
#endif
hidden byte seats[LAST + 1];       /* the seats named by each state */

/* A node without the state is at slot 0 here: both are behind every state that names its seat. */
byte slot[NODES], syncedSlot[NODES];
byte voted, syncedVoted;           /* nodes with a vote for the slot after `slot`, `syncedSlot` */
byte held = SEATS0, granted = SEATS0, suspect;

byte decided, voters, firmVoters;  /* the newest decided slot, and the votes for the next */

bool reading;
byte floor, known;                 /* `decided` when the read began; the newest state it has seen */
byte answered, firmAnswered;       /* seats that replied */
byte quiet, firmQuiet;             /* seats that showed no vote past `known` */

hidden byte i, shown, firm, keepers;

#define WITH(set, x, on) ((set & ~BIT(x)) | (on -> BIT(x) : 0))
#define OWN(x, n) (seats[n] & ON_NODE(x))

inline sync(x) { syncedSlot[x] = slot[x]; syncedVoted = WITH(syncedVoted, x, HAS(voted, x)) }

inline grant(seat) {
  d_step {
    decided < LAST && (seats[decided + 1] & ~granted & seat) ->
    granted = granted | seat;
    held = held | seat
  }
}

inline vote(x) {
  d_step {
    slot[x] < LAST && (OWN(x, slot[x]) & held) && !(seats[slot[x] + 1] & ~granted) ->
    voted = voted | BIT(x);
#ifndef VOTE_SHOWN_BEFORE_SYNC
    sync(x);
#endif
    if
    :: slot[x] == decided ->
      voters = voters | OWN(x, decided);
      firmVoters = firmVoters | (OWN(x, decided) & ~suspect)
    :: else
    fi;
    if
    :: QUORUM(voters, firmVoters) -> decided++; voters = 0; firmVoters = 0
    :: else
    fi
  }
}

inline learn(x, n) {
  d_step {
#ifndef STATE_TRANSFER_CREATES_SEAT
    slot[x] < n && n <= decided && (held & ON_NODE(x)) ->
#else
    slot[x] < n && n <= decided ->
    suspect = suspect & ~(OWN(x, n) & ~held);
    held = held | OWN(x, n);
#endif
    slot[x] = n;
    voted = voted & ~BIT(x);
#ifndef DURABILITY
    /* To a reader, a state that is later lost is a state heard elsewhere and an older reply. */
    sync(x)
#endif
  }
}

#define AT_LEAST(slots, x, n) (slots[x] >= n && (OWN(x, n) & held))
#define MAJORITY_AT(slots, n) \
  (AT_LEAST(slots, 0, n) + AT_LEAST(slots, 1, n) + AT_LEAST(slots, 2, n) + AT_LEAST(slots, 3, n) >= MAJORITY)
#if defined(RELEASE_AT_ONCE)
#define SETTLED(n) true
#elif defined(RELEASE_BEFORE_SYNC)
#define SETTLED(n) MAJORITY_AT(slot, n)
#else
#define SETTLED(n) MAJORITY_AT(syncedSlot, n)
#endif

/* Gives up the seat that state n dropped, and the state too unless the node has another seat. */
inline release(x, n) {
  d_step {
    n <= decided && (OWN(x, n - 1) & ~seats[n] & held) && SETTLED(n) ->
    held = held & ~OWN(x, n - 1);
    if
    :: !(held & ON_NODE(x)) -> slot[x] = 0; voted = voted & ~BIT(x)
    :: else
    fi;
    sync(x)
  }
}

/* The node is vouched for at once: a suspect with a true disk can only do less. */
inline reboot(x) {
  d_step { slot[x] = syncedSlot[x]; voted = WITH(voted, x, HAS(syncedVoted, x)) }
}

inline rollBack(x, n, restored) {
  d_step {
    HAS((OLD_DISKS), x) && n <= syncedSlot[x] ->
    slot[x] = n;
    voted = voted & ~BIT(x);
    sync(x);
    held = (held & ~ON_NODE(x)) | (granted & ON_NODE(x) & restored);
    suspect = suspect | (granted & ON_NODE(x))
  }
}

/* A decided state outlives any minority: a majority of its seats have synced it, or a majority of
   the seats before have synced it or their vote for it. A rolled-back seat is one of that minority. */
inline countKeepers(n, voteWillDo) {
  keepers = 0;
  for (i : 0 .. NODES - 1) {
    if
    :: OWN(i, n) && ((OWN(i, n) & suspect)
         || syncedSlot[i] + (voteWillDo && HAS(syncedVoted, i)) >= decided) -> keepers++
    :: else
    fi
  }
}

inline checkDurable() {
  d_step {
    decided > 0 ->
    countKeepers(decided, false);
    if
    :: keepers < MAJORITY -> countKeepers(decided - 1, true)
    :: else
    fi;
    assert(keepers >= MAJORITY)
  }
}

/* A reader that knows state `floor` can no longer go wrong, so the search leaves such readers out. */
#ifdef READ_JOINS_EARLIER_QUERY
#define STALE(n) true
#else
#define STALE(n) (n < (reading -> floor : decided))
#endif

inline beginRead(n) {
  d_step { !reading && n <= decided && STALE(n) -> reading = true; floor = decided; known = n }
}

/* Earlier replies stay, and none of them showed a vote past a state newer than all of theirs. */
inline advance(n) { known = n; quiet = answered; firmQuiet = firmAnswered }

inline hear(x) {
  d_step {
    reading && STALE(slot[x]) ->
    if
    :: slot[x] > known -> advance(slot[x])
    :: else
    fi;
#ifdef NO_SEAT_IS_AN_EMPTY_VOTE
    shown = ON_NODE(x);
#else
    shown = ON_NODE(x) & held;
#endif
#ifdef STANDING_PER_NODE
    firm = (shown & ~suspect -> shown : 0);
#else
    firm = shown & ~suspect;
#endif
    answered = answered | shown;
    firmAnswered = firmAnswered | firm;
    if
#ifndef READ_IGNORES_VOTES
    :: slot[x] == known && HAS(voted, x)
#endif
    :: else -> quiet = quiet | shown; firmQuiet = firmQuiet | firm
    fi
  }
}

#ifdef READ_IGNORES_NEW_SEATS
#define MAY_ANSWER_FROM(m) true
#else
#define MAY_ANSWER_FROM(m) (seats[m] == seats[known])
#endif

/* Checks every answer that the reader may now give, at once or after finishing the pending slot. */
inline checkRead() {
  d_step {
    reading && QUORUM(answered & seats[known], firmAnswered & seats[known]) ->
    assert(!QUORUM(quiet & seats[known], firmQuiet & seats[known]) || known >= floor);
    for (i : known + 1 .. LAST) { assert(!MAY_ANSWER_FROM(i) || i >= floor) }
    skip
  }
}

inline node(x) {
  if
  :: vote(x)
  :: learn(x, 1) :: learn(x, 2) :: learn(x, 3)
  :: release(x, 1) :: release(x, 2) :: release(x, 3)
#ifdef DURABILITY
  :: d_step { sync(x) }
  :: reboot(x)
#endif
  :: rollBack(x, 0, 255) :: rollBack(x, 1, 255) :: rollBack(x, 2, 255)
  :: rollBack(x, 0, SEATS0)        /* a copy from before any grant */
  :: hear(x)
  fi
}

init {
  d_step { seats[0] = SEATS0; seats[1] = SEATS1; seats[2] = SEATS2; seats[3] = SEATS3 }
  do
  ANY_OF_4(node)
  :: grant(D) :: grant(A2) :: grant(B2)
#ifdef DURABILITY
  :: checkDurable()
#else
  :: beginRead(0) :: beginRead(1) :: beginRead(2)
  :: d_step { reading && known + 1 < floor -> advance(known + 1) }  /* heard from anywhere else */
  :: checkRead()
#endif
#ifdef READ_JOINS_EARLIER_QUERY
  :: d_step { reading -> floor = decided }
#endif
  od
}
