# A node that is resumed from a snapshot of its memory forgets its votes

**Found by** a model that read the code for [what a snapshot copies](../memory-snapshots.md#a-resumed-nodes-votes). It is fixed where the hypervisor announces a resume, and no fix exists elsewhere.

**How it shows.** A member's virtual machine goes back to a snapshot from before a promote. With the three members that missed the promote, it grants the epoch again.
That lasts until a witness that heard it after the snapshot answers: about a second, or for as long as all such witnesses are silent.

**Cause.** The snapshot brings back the mark with the disk, so the node sees no reboot and counts in full.

**Fix.** A second model pointed out the VMClock device. Its generation counter changes before a restored machine runs, and not for a pause or a live migration.
A node reads the counter before each burst of packets, and before each reply to itself, and halts if it has changed. The counter is also part of the boot that a mark names, so the next start is a reboot. That leaves one old disk, which a cell survives.

| option | verdict |
| --- | --- |
| Read the counter on a timer, or when a request arrives | The snapshot can fall between that read and the answer |
| **Read it once the answer's bytes are fixed** | Chosen. A copy that is resumed past that point only repeats what the original sent |
| Doubt the seats and go on running | A second way into the states of a reboot, for a rare event |
| Map the device | Java maps only files that have a size |
| Refuse to start if the device cannot be read | Linux gives it to root alone, so upgrades would stop on machines that are never resumed. The node warns, and the package has a udev rule |

**Cost.** One `pread` for each burst on a machine with the device, and none elsewhere. If a machine was resumed before the upgrade, its first start of this release counts as a reboot.

**Not checked.** No real hypervisor was tried, as the test machine has no such device. The layout is that of Linux's `vmclock-abi.h`, taken from copies of that header and from its patches.

**Why no rule helps without the counter.** Nodes 2 to 4 are out of reach of nodes 5 to 7 from a moment T on. Later, nodes 1 and 5 to 7 reach each other, and `s0` asks for epoch 2.

| history | what happened after T | a grant | no grant |
| --- | --- | --- | --- |
| A | Node 1 was paused at T, and nodes 2 to 4 died | Right | Breaks the promise that any majority commits |
| B | Nodes 1 to 4 granted epoch 2 to `s1`, unheard by the others. Nodes 2 to 4 died, and node 1 went back to T | Breaks the promise of one primary for an epoch | Right |

The four nodes have the same memory, disks and clocks in both. A quorum of five at all times would cover one resumed node, and fail history A for every cell with three members down.
A jump of the clock or a broken connection follows a pause too.

**Tests.** `ResumedNodeTest` changes the counter in a file under a real node. `testing/model/resume.pml` checks the moment of the read.
`LimitsOfWitnessesTest.norDoesAMachineThatIsResumedFromASnapshotOfItsMemory` shows a resume that nothing announces, as an expected failure.

**Checked** by a model that wrote none of it. The argument for machines with no counter holds. A trace of node 1's vote outside nodes 1 to 4 would stop the majority of history B, and `s1` may be silent.
Treating a gap in a node's time as a reboot would catch most resumes. But it fails history A, which the manual calls safe, and misses a resume that is quicker than the gap.
