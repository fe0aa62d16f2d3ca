/*
 * Two promotes claim one takeover. When may one of them be refused, as the other was the cause?
 *
 * The other must have been sent before the takeover was decided, and must not be refused too. A reader
 * can repeat any vote to any member. A member keeps the claim only in memory.
 */
#define MEMBERS 7
#ifdef THREE_CLAIMS_REFUSE
#define ENOUGH 3
#else
#define ENOUGH 4
#endif

/* Members are alike, so they are only counted. One that voted for a claim has promised, and takes no other. */
byte fresh = MEMBERS, repeated, remember[2];
bool sentTooLate[2], refused[2];

#define DECIDED (MEMBERS - fresh >= 4)

active [2] proctype promote() {
  sentTooLate[_pid] = DECIDED;
  end: do
  :: d_step { fresh > 0 -> fresh--; remember[_pid]++ }
#ifdef REPEATED_VOTE_TAKES_A_CLAIM
  :: d_step { repeated > 0 -> repeated--; remember[_pid]++ }
#else
  :: d_step { repeated > 0 -> repeated-- }
#endif
  :: d_step { remember[_pid] > 0 -> remember[_pid]-- }
  :: d_step {
       DECIDED && remember[1 - _pid] >= ENOUGH ->
       refused[_pid] = true;
#ifdef NOBODY_IS_EVER_REFUSED
       assert(false);
#endif
       assert(!sentTooLate[1 - _pid] && !refused[1 - _pid])
     }
  od
}

active proctype reader() {
  end: do
  :: d_step { fresh > 0 && fresh < MEMBERS -> fresh--; repeated++ }
  od
}
