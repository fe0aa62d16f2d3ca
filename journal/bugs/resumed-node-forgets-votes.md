# A node that is resumed from a snapshot of its memory forgets its votes

**Found by** a model that read the code for [what a snapshot copies](../memory-snapshots.md#a-resumed-nodes-votes). It is open.

**How it shows.** A member's virtual machine goes back to a snapshot from before a promote. With the three members that missed the promote, it grants the epoch again.
That lasts until a witness that heard it after the snapshot answers: about a second, or for as long as all such witnesses are silent.

**Cause.** The snapshot brings back the mark with the disk, so the node sees no reboot and counts in full.

**Why no rule helps.** Nodes 2 to 4 are out of reach of nodes 5 to 7 from a moment T on. Later, nodes 1 and 5 to 7 reach each other, and `s0` asks for epoch 2.

| history | what happened after T | a grant | no grant |
| --- | --- | --- | --- |
| A | Node 1 was paused at T, and nodes 2 to 4 died | Right | Breaks the promise that any majority commits |
| B | Nodes 1 to 4 granted epoch 2 to `s1`, unheard by the others. Nodes 2 to 4 died, and node 1 went back to T | Breaks the promise of one primary for an epoch | Right |

The four nodes have the same memory, disks and clocks in both. A quorum of five at all times would cover one resumed node, and fail history A for every cell with three members down.
Some hypervisors announce a resume, but not all do.

**Test.** `LimitsOfWitnessesTest.norDoesAMachineThatIsResumedFromASnapshotOfItsMemory`, an expected failure. The simulator cannot copy a running process, so it puts back the disk and the mark between two runs.

**An attempt to refute this** corrected it, and left it standing.
A second model found a signal that does tell the histories apart on some hypervisors: the VMClock device has a generation counter, which changes before a restored machine runs, and not for a pause or a live migration.
By Firecracker's manual, Linux 7.0 shows it to processes, and reading it needs no native code.
A node that read it before each reply, and took a change for a reboot, would count in full in history A and need a quorum of five in history B.
That was neither built nor tried.
Without such a device the argument holds, since a jump of the clock or a broken connection follows a pause too.
