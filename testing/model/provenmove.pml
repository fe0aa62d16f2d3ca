/*
 * Can a server that sends whatever it likes make members take a move that was never decided? And can a sound one still
 * show a decided move to any quorum of the new seats?
 *
 * Nodes 0 to 2 are the old seats, and 1 to 3 the new. They never reach each other. The slot has the move and a rival
 * value, and no member votes for both: rogue.pml has the ballots. The rogue holds all that a member has ever signed.
 */
#define OPEN 0
#define MOVE 1
#define RIVAL 2
#define BEHIND 3                   /* it lacks the state that the votes follow, so they prove nothing to it */
#define VOTES(v) ((vote[0] == v) + (vote[1] == v) + (vote[2] == v))
#define DECIDED(v) (VOTES(v) >= 2)
#define SOME_MEMBER_HAS(v) (has[0] == v || has[1] == v || has[2] == v || has[3] == v)

byte vote[4], has[4];
bool callerHasMove, callerHasSignature;

#ifdef CARRIED_MOVE_IS_BELIEVED
#define CARRIED(v) (v == MOVE && VOTES(MOVE) > 0)
#else
#define CARRIED(v) false
#endif

#ifdef CALLER_KEEPS_NO_SIGNATURE
#define KEEPS false                /* as one of 0.7.0 */
#else
#define KEEPS true
#endif

/* In a quorum of two, one member may attest the move to the other. Or both are old seats, and can finish the slot. */
#define CAN_SERVE(a, b) (callerHasSignature || has[a] == MOVE || has[b] == MOVE || b < 3 || CARRIED(MOVE))

inline step(v) {
  if
  :: d_step { m < 3 && has[m] == OPEN && vote[m] == OPEN -> vote[m] = v }
  :: d_step {
       (has[m] == OPEN && (DECIDED(v) || CARRIED(v))) || ((has[m] == OPEN || has[m] == BEHIND) && SOME_MEMBER_HAS(v)) ->
       has[m] = v; assert(DECIDED(v))
     }
  fi
}

active [4] proctype member() {
  byte m = _pid;
  if :: has[m] = BEHIND :: skip fi;
  end: do
  :: step(MOVE) :: step(RIVAL)
  :: d_step { has[m] == BEHIND -> has[m] = OPEN }
  :: d_step { has[m] == MOVE -> callerHasMove = true; callerHasSignature = KEEPS }
#ifdef CALLER_LEARNS_BY_COUNTING
  :: d_step { DECIDED(MOVE) -> callerHasMove = true }
#endif
#ifdef NEVER_MOVES
  :: assert(!callerHasMove)
#endif
  :: assert(!callerHasMove || (CAN_SERVE(1, 2) && CAN_SERVE(1, 3) && CAN_SERVE(2, 3)))
  od
}
