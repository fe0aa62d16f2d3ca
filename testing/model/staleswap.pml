/*
 * A swap that gives the last MOVED seats to newcomers was left with the votes of VOTERS members. Any members are then wiped
 * and refill, again and again, and DEATHS of them die or are away, as may the newcomers. Repair does nothing, and a client
 * may finish the swap at any time, which ends every fill. The cell must be able to decide something in that slot, and must
 * keep four seats unless it MAY_BE_LOST. Even then, no swap that could be gone round may end fills and leave fewer. Whether
 * two values can be decided is left to rejoin.pml, since the rules here only withhold a seat or a vote.
 *
 * With ANCHORED the fills outlive the swap, as lives.pml shows, and no member vetoes it.
 *
 * Members hear at once of wipes, and of deaths unless their views LAG. An inquiry is one step with the vote that rests on it,
 * and the client that finishes the swap is not cut short.
 */
#define MEMBERS 7
#ifndef DEATHS
#define DEATHS 0
#endif
#ifndef VOTERS
#define VOTERS 3
#endif
#ifndef MOVED
#define MOVED 0
#endif
#ifndef LAG
#define LAG false
#endif
#include "quorum.h"
#define ALL (BIT(MEMBERS) - 1)
#define KEPT (BIT(MEMBERS - MOVED) - 1)
#define SIZE(s) (COUNT(s) + HAS(s, 6))

byte wiped, dead;                  /* the members with no seat */
byte filled;                       /* those that vote by a fill */
byte votes, overheard;             /* those that have voted for the swap, and those that a refill has told of such a vote */
byte unnoticed;                    /* the dead that pass for alive */
byte awaited;                      /* the dead that are not yet given up, and may return */
byte newcomers = MOVED, seeming = MOVED; /* how many newcomers live, and how many pass for alive */
bool open = true;

#define SEATED (ALL & ~(wiped | dead))
#define SHOWING ((votes | overheard) & SEATED)
#define CAN_GO_ROUND (SIZE(SEATED & ~SHOWING) >= MAJORITY)
#define MAY_GO_ROUND_LATER (SIZE((SEATED | awaited) & ~(votes | overheard)) >= MAJORITY)
#define SEEM_SEATED (SEATED | unnoticed)
#ifdef ANCHORED
#define ENDED 0
#else
#define ENDED filled
#endif
#define ENDS_FILLS ((ENDED & KEPT) != 0)
#define LEFT (SIZE(SEATED & KEPT & ~filled) + newcomers)
#define SEEM_LEFT (SIZE(SEEM_SEATED & KEPT & ~filled) + seeming)
#define DROPPED SIZE(filled | (SEEM_SEATED & ~KEPT))

#ifdef REFILL_TAKES_THE_VOTE_ALONG
#define TAKES_THE_VOTE_ALONG true
#else
#define TAKES_THE_VOTE_ALONG false
#endif

#if defined(NO_VETO)
#define VETOES false
#elif defined(VETO_COUNTS_NO_DEAD)
#define VETOES (SIZE(filled) >= MAJORITY)
#elif defined(VIEW_IS_PROOF)
#define VETOES (ENDS_FILLS && SEEM_LEFT < MAJORITY)
#else
#ifndef DROPS_UNASKED
#define DROPS_UNASKED 1
#endif
#define VETOES (ENDS_FILLS && (SEEM_LEFT < MAJORITY || (DROPPED > DROPS_UNASKED && LEFT < MAJORITY)))
#endif

/* A client overrides a veto if it reaches no quorum without the voters. With CUT it may fail to though there is one. */
#ifdef CUT
#define TRIES_OVERRIDE (!CAN_GO_ROUND || CUT)
#else
#define TRIES_OVERRIDE (!CAN_GO_ROUND)
#endif
#if defined(NOBODY_YIELDS)
#define YIELDS false
#elif defined(ALL_YIELD)
#define YIELDS true
#elif defined(ANY_LOSS_YIELDS)
#define YIELDS (SEEM_SEATED != ALL || SIZE(SHOWING) >= MAJORITY)
#elif defined(NOBODY_IS_AWAITED)
#define YIELDS ((SEEM_SEATED != ALL && SIZE(SEEM_SEATED & ~SHOWING) < MAJORITY) || SIZE(SHOWING) >= MAJORITY)
#else
#define YIELDS ((SEEM_SEATED != ALL && SIZE((SEATED | awaited) & ~SHOWING) < MAJORITY) || SIZE(SHOWING) >= MAJORITY)
#endif
#define CAN_DECIDE (SHOWING != 0 && (!VETOES || (TRIES_OVERRIDE && YIELDS)))

inline forget(m) {
  filled = filled & ~BIT(m); votes = votes & ~BIT(m); overheard = overheard & ~BIT(m)
}

/* Each refill ends before the next fault. */
inline wipe(m) {
  d_step { HAS(SEATED, m) && wiped == 0 -> wiped = BIT(m); forget(m) }
}

inline die(m) {
  d_step {
    HAS(SEATED, m) && SIZE(dead) < DEATHS && wiped == 0 ->
    dead = dead | BIT(m); awaited = awaited | BIT(m); unnoticed = unnoticed | (LAG -> BIT(m) : 0)
  }
}

/* A death is first noticed, and later given up. */
inline notice(m) {
  d_step {
    HAS(awaited, m) -> awaited = (HAS(unnoticed, m) -> awaited : awaited & ~BIT(m)); unnoticed = unnoticed & ~BIT(m)
  }
}

inline comeBack(m) {
  d_step { HAS(awaited, m) -> dead = dead & ~BIT(m); awaited = awaited & ~BIT(m); unnoticed = unnoticed & ~BIT(m) }
}

inline decide() {
  d_step {
    open && CAN_DECIDE ->
    assert(!ENDS_FILLS || !CAN_GO_ROUND || LEFT >= MAJORITY);
    assert(MOVED > 0 || !MAY_GO_ROUND_LATER || SIZE((SEATED | awaited) & ~ENDED) >= MAJORITY);
    wiped = wiped | ENDED; filled = 0; votes = 0; overheard = 0; open = false
  }
}

/* It hears four partners that know of no vote, if there are so many. Otherwise it waits until the slot is decided. */
inline refill(m) {
  d_step {
    HAS(wiped, m) && (CAN_GO_ROUND || TAKES_THE_VOTE_ALONG) ->
    overheard = overheard | (CAN_GO_ROUND -> 0 : BIT(m)); wiped = wiped & ~BIT(m); filled = filled | BIT(m)
  }
}

#define ANY(step) ANY_OF_5(step) :: step(5) :: step(6)

init {
  votes = BIT(VOTERS) - 1;
end:
  do
  ANY(wipe) ANY(die) ANY(notice) ANY(comeBack) ANY(refill)
  :: d_step { newcomers > 0 -> newcomers--; seeming = (LAG -> seeming : newcomers) }
  :: d_step { seeming > newcomers -> seeming-- }
  :: decide()
#ifndef MAY_BE_LOST
  :: assert(SIZE(SEATED) >= MAJORITY)
#endif
  :: assert(!open || CAN_GO_ROUND || CAN_DECIDE || awaited != 0)
  od
}
