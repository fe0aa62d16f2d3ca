# A void seat beside three rebooted members

## The problem

In [a check of the promises](promise-check.md#before-the-release), 68 of 311 cells waited for a `vouch` with all twelve nodes up. Those that were traced had three trusted members, two suspect ones, one unwitnessed one and a void seat.
Their quorum was seven, and six could vote. But the node of the void seat ran, and still had its rows. Could the seven running disks show that nothing was lost?

They cannot, so the rule is unchanged and such cells still wait.

## Two histories with the same disks

A clone of G runs in its place, and rejoins. A and B then lose their links to the other nodes, and a caller can reach only A, B, C and the clone.
A, B and C reboot. The clone is stopped and the original G is put back, whose witnesses find it old.

| history | just before the reboots | the six answer | they wait |
| --- | --- | --- | --- |
| 1 | Nothing is written, and A, B and C keep their disks | Right | Nobody is answered until an operator comes |
| 2 | A, B and C are imaged, confirm a write with the clone, and come back on the images | Loses a confirmed write | Right |

`VoidSeatTest` plays both on simulated nodes. In each, all seven members end with the same standings, the same state and no vote. Only the caller and the clone's disk know of the write.
G's rows are no help, since they are older than anything that the clone did. Nor are the witnesses, who heard nothing that the images lack.

## The rule that we did not build

History 2 has four bad disks, which is more than Tidepool promises to survive. So we searched the obvious rule, in which one void seat counts as a suspect that remembers nothing (`quorums.pml`, `VOID_IS_A_SUSPECT`).

| old disks besides the void seat | today's rule | with that rule |
| --- | --- | --- |
| up to two | safe, and waits | safe, and answers |
| three | safe, and waits | **loses a write** |

That rule would have freed the traced cells. But it rests on a count of bad disks that no node can check, and a cell that has lost four disks must stop and not answer from the other three.
It would also let a node that knows its disk to be old complete a quorum before it has caught up. A wait ends twelve seconds after one command, and a second primary cannot be undone.

An operator who can rule out restored disks can already say so for good, with the [standing vouch](../docs/disks.md#the-standing-vouch).
[The same holds for a wiped node](bugs/two-suspects-and-a-wipe-stick-cells.md), which has not even rows.
