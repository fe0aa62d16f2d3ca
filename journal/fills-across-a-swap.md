# Fills across a swap, and a fill from six

## The problem

Two rules cost cells that still have all their data.

- A fill ends with its generation. So a half-voted swap that is decided late [voids the seats that were refilled meanwhile](bugs/stale-swap-ends-fills.md).
- A fill needs a quorum of partners. So a wiped member [cannot refill beside three in doubt](void-seat.md), and the cell waits for a vouch.

A change to either must keep every case safe that the manual calls safe. That includes any number of wiped nodes whose first processes run on, and three old disks of which one at most is unwitnessed.

## The searches

[A patch](../experiments/repair/fills-across-a-swap.patch) adds these variants to `rejoin.pml`. Two of three members stand for four of seven, and one of three for three of seven. None was built.

| rule | what happens | today's rule | this rule |
| --- | --- | --- | --- |
| The answers of all other members complete a fill | One wipe and one old disk among 3 | safe | **loses a write** |
| | One wipe and two old disks among 5 | not finished | **loses a write** |
| A fill simply outlives the swap | One wipe among 7, beside its original | safe | **two decisions** |
| The refilled seat stays as a suspect | Two wipes among 3, beside their originals | safe | **two decisions** |
| The same, and members keep the fills that they know | The same | safe | safe |
| | The same, and an original that has not heard of the swap answers a read | safe | **a stale read** |

The first rule cannot be narrowed. `RebootTest.countingThoseSixWouldLoseAWrite` has the same seven disks as the case that it would free.

The last rule fails because a caller passes over the fills of an earlier generation. Callers could be taught otherwise, but members would then have to turn away every caller of 0.7.0 in a refilled cell, as they do those of 0.6.0.
It would also gain little. A cell with three suspects commits only if all seven answer, and in the lost cell that we traced, the swap's newcomer had no seat either. It would turn a recovery into a vouch.

## What is left to try

These were only thought through.

- **A proof as a set of seats.** A refilled seat keeps the partners that synced its fill, and counts in full while four of them stay in the cell. It can count a refilled partner only once that one's own proof holds again. It needs the same change to callers.
- **A refill that closes the slot.** The node could vote for an empty batch above every ballot that its partners showed. That ends a swap that none of them had voted for, but not one that they show. It also costs each refilled cell its one-round takeover.

What shipped is smaller: repair no longer lets such a swap lie.
