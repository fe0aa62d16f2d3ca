/*
 * One round trip for either copy's promote. See journal/primary-in-one-round.md.
 * A member casts at most one fast vote, for the first claim that it may take. Fast votes are all that can differ from
 * plain Paxos, so this checks one thing: whichever four members a later round hears, it picks any value that was chosen.
 *
 *   spin -run [-DFAULT] fixed-four.pml      Each of the three faults must be caught.
 */
#define SECONDARY 1
#define PRIMARY 2 /* The higher ballot. */

/* Seats 0 and 2 are in the primary's rack, 1 and 3 in the secondary's, and the rest outside both. */
#if defined(OWN_RACKS) /* Each copy has the three outside, and one in its own rack. */
#define MAY(seat, copy) (seat >= 4 || seat == (copy == PRIMARY -> 2 : 3))
#elif defined(OLD_MEMBER) /* Seat 0 votes for a takeover, as it does today. */
#define MAY(seat, copy) (seat >= 3 || (seat == 0 && copy == SECONDARY))
#else
#define MAY(seat, copy) (seat >= 3)
#endif

byte vote[7], cast[3];

active proctype cell() {
  byte seat, heard, picked;
  for (seat : 0 .. 6) {
    if
    :: MAY(seat, SECONDARY) -> vote[seat] = SECONDARY
    :: MAY(seat, PRIMARY) -> vote[seat] = PRIMARY
    :: skip
    fi;
    cast[vote[seat]]++
  }
#ifdef REFILLED /* A seat that has forgotten its fast vote casts another. */
  vote[6] = PRIMARY;
#endif
  for (seat : 0 .. 6) {
    if
    :: heard++; picked = (vote[seat] > picked -> vote[seat] : picked)
    :: skip
    fi
  }
  assert(heard < 4 || cast[SECONDARY] < 4 || picked == SECONDARY);
  assert(heard < 4 || cast[PRIMARY] < 4 || picked == PRIMARY)
}
