/*
 * A wiped member of an anchored cell meets a half-voted swap, which gives the last MOVED seats to newcomers. The swap's
 * request may reach any member until the slot is closed. Up to LOSSES members or newcomers are wiped at any time, and
 * only the wiped ones act: they refill, close the slot, and hand the next state to those that lack it.
 *
 * The slot must not get two values. A closer must not end the cell, nor finish a swap that it could go round. And a
 * wiped member must have a step to take, as long as the seats that it needs are there.
 *
 * A closer's two phases are one step here. That they are Paxos is left to lives.pml.
 */
#define MEMBERS 7
#ifndef MOVED
#define MOVED 2
#endif
#ifndef LOSSES
#define LOSSES 5
#endif
#include "quorum.h"
#define ALL (BIT(MEMBERS) - 1)
#define KEPT (BIT(MEMBERS - MOVED) - 1)
#define SIZE(s) (COUNT(s) + HAS(s, 6))

/* A position stands for its member until the swap is decided, and then for whoever has it in the next generation. */
byte wiped, wipedNewcomers;
byte votes, everVoted;
byte knowClaim;                    /* they refuse the swap's old request, which omits the fill */
byte behind;                       /* they have not been handed the next state */
byte losses;
mtype = { OPEN, NOTHING, SWAPPED };
mtype slot = OPEN;

#define SEATED (ALL & ~wiped)
#define LEFT ((SEATED & KEPT) | (ALL & ~KEPT & ~wipedNewcomers))
#define MAY_GO_ROUND (SIZE(SEATED & ~votes) >= MAJORITY)

#ifdef GOES_ROUND_WITH_THREE
#define GOES_ROUND (SIZE(SEATED) >= MAJORITY && SIZE(SEATED & ~votes) >= MAJORITY - 1)
#else
#define GOES_ROUND MAY_GO_ROUND
#endif

#if defined(FINISHES_UNASKED)
#define FINISHES (SIZE(SEATED) >= MAJORITY && !MAY_GO_ROUND)
#elif defined(FINISHES_FIRST)
#define FINISHES (SIZE(SEATED) >= MAJORITY && SIZE(LEFT) >= MAJORITY && votes != 0)
#elif defined(NEVER_FINISHES)
#define FINISHES false
#else
#define FINISHES (SIZE(SEATED) >= MAJORITY && SIZE(LEFT) >= MAJORITY && !MAY_GO_ROUND)
#endif

#ifdef REFILL_COUNTS_VOTERS
#define PARTNERS (SEATED & ~behind)
#else
#define PARTNERS (SEATED & ~behind & ~votes)
#endif

#ifdef NO_HAND_OVER
#define HANDS_OVER false
#else
#define HANDS_OVER ((SEATED & behind) != 0 && (SEATED & ~behind) != 0)
#endif

inline vote(m) {
  d_step { slot == OPEN && HAS(SEATED & ~knowClaim, m) -> votes = votes | BIT(m); everVoted = everVoted | BIT(m) }
}

inline wipe(m) {
  d_step { HAS(SEATED, m) && losses < LOSSES -> losses++; wiped = wiped | BIT(m); votes = votes & ~BIT(m) }
}

inline wipeNewcomer(m) {
  d_step {
    slot == OPEN && HAS(ALL & ~KEPT & ~wipedNewcomers, m) && losses < LOSSES ->
    losses++; wipedNewcomers = wipedNewcomers | BIT(m)
  }
}

inline refill(m) {
  d_step {
    HAS(wiped, m) && SIZE(PARTNERS) >= MAJORITY ->
    knowClaim = (slot == OPEN -> knowClaim | PARTNERS | BIT(m) : 0); wiped = wiped & ~BIT(m); behind = behind & ~BIT(m)
  }
}

/* Its installs are cut short after the first. */
inline finish(m) {
  d_step {
    slot == OPEN && wiped != 0 && FINISHES && HAS(LEFT, m) ->
    assert(SIZE(LEFT) >= MAJORITY && !MAY_GO_ROUND);
    wiped = ALL & ~LEFT; behind = ALL & ~BIT(m);
    slot = SWAPPED; votes = 0; everVoted = 0; knowClaim = 0; wipedNewcomers = 0
  }
}

#define ANY(step) ANY_OF_5(step) :: step(5) :: step(6)

init {
end:
  do
  ANY(vote) ANY(wipe) ANY(wipeNewcomer) ANY(refill) ANY(finish)
  :: d_step {
       slot == OPEN && wiped != 0 && GOES_ROUND ->
       assert(SIZE(everVoted) < MAJORITY);
       slot = NOTHING; votes = 0; everVoted = 0; knowClaim = 0; wipedNewcomers = 0
     }
  :: d_step { wiped != 0 && HANDS_OVER -> behind = 0 }
  :: assert(wiped == 0 || SIZE(SEATED) < MAJORITY || SIZE(PARTNERS) >= MAJORITY ||
            (slot == OPEN -> SIZE(LEFT) < MAJORITY || FINISHES : HANDS_OVER || (SEATED & ~behind) == 0))
  od
}
