# A vouch for an old disk gives an epoch two primaries

**Found by** the model `olddisk.pml`, when [the standing vouch](../five-until-renewed.md) was designed. It is open.

**How it shows.** One member's disk is put back to before a promote, and starts beside the three members that missed it. The cell waits, and `status` prints a `vouch` command.
If the operator runs it, or the standing vouch is on, the other copy is granted the same epoch.

**Cause.** A vouch says that the disk is the latest. It is needed just where no node can check that.

**Why no rule helps.** Nodes 5 to 7 stop at a moment T. Later, nodes 1 and 5 to 7 run, the operator vouches for node 1, and `s0` asks for epoch 2.

| history | what happened after T | a grant | no grant |
| --- | --- | --- | --- |
| A | Nodes 1 to 4 lost power at T. Nodes 2 to 4 are gone for good | Right | Breaks the promise that a majority with true disks commits, now even after a vouch |
| B | Nodes 1 to 4 granted epoch 2 to `s1`, and lost power. Disk 1 went back to T | Breaks the promise of one primary for an epoch | Right |

The four nodes have the same bytes and hear the same messages in both. By default they wait. Without the vouch, history A would need a `recover`, which in history B can name the wrong copy too.

**Test.** `LimitsOfWitnessesTest.norDoesAVouchForAnOldDisk`, an expected failure for each kind of vouch.

**An attempt to refute this** corrected it, and left it standing.
A second model tried having a vouch start a new era of epochs, as `recover` does.
Four members would then commit and no epoch would have two primaries, but history B would still grant the dropped copy and lose the blocks that `s1` acknowledged.
So the promise that no rule can keep there is that an acknowledged promote is never undone.
A vouch could also ask the storage servers for their epochs, which would show history B whenever `s1` answers.
That only narrows the case, since `s0` asks for a promote just when `s1` is silent, and waiting for `s1` fails history A.
