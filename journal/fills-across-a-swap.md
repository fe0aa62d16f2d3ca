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

## The rules that shipped

Fills still end with their generation. Instead, they no longer pile up behind a swap.

1. **A refill counts no partner that knows of a vote for a swap which would end it.** It asks all the others. If four members of the swap answer for themselves, it also has that slot decided by an ordinary write, and claims the seat in whatever generation follows.
2. **A member vetoes a swap that would end fills and leave fewer than four live seats.** Rule 1 leaves the votes of up to two members. Every release's proposer looks for a quorum without the voters of a vetoed value, and overrides the veto if it finds none.
3. **A member asks before it believes.** If the swap costs the cell two running members or more, four of its seats must answer the member's own read. A way round takes five live members, so a swap that costs one leaves four whatever the view says.
4. **A member that has not voted refuses an override while there may be a way round.** The same read shows who has voted. A silent member counts as one that has not, until repair's hold is over.

All only withhold a seat or a vote, so `rejoin.pml` holds as it is. `staleswap.pml` checks that the cell keeps four seats and a way to close the slot, through any number of wipes with no repair. It fails without any one of the rules.
Its wipes come one at a time, and its members hear of them at once. [The first form of the rules](bugs/vetoed-swap-stops-cell.md) passed a smaller model, with no newcomers and no views that lag, and failed beyond those bounds.

What remains needs more faults before repair has finished the swap or gone round it, which takes it seconds on a calm machine. On starved cores [it still happens](starved-cores.md#after-the-rules-for-stale-swaps).

- A swap may still end up to three fills, if four live seats stay. Until those have refilled, the cell is as weak as if three disks had been wiped at once.
- If voters, wiped members and members that stay dead are four together, the swap may have been decided. It is finished, and can end the cell (`VOTERS=2 DEATHS=1`).
- A swap that costs one running member is not asked about. It ends a cell whose three other members are away, and whose newcomers have died unnoticed.

## What was not built

- **Repair alone asks the newcomers, or never overrides.** Any reader finishes a half-voted swap. We kept repair's swaps from the override, and its own scrub then ended the cell in `aSwapThatWouldEndTheCellWaitsForAbsentMembers`. So the rules are the members'.
- **Newcomers count for nothing in the veto.** That needs no read, but members cannot tell a fresh swap from a stale one, and would refuse some repairs for good.
- **A proof as a set of seats.** A refilled seat keeps the partners that synced its fill, and counts in full while four of them stay in the cell. It needs the same change to callers as the last rule of the table.
- **A refill that closes every slot with a promise in it.** That would end the votes that no claim heard too. But rebooted and refilled seats always show a promise, so most seats would cost a round each just when disks die fastest. It could be tried for a cell's third fill alone.
