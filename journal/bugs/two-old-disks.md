# Two old disks in one cell give an epoch two primaries

**Found by** the [models](../../testing/model/README.md#when-an-old-disk-can-give-a-wrong-answer) of the protocol, and then on real nodes by a model that tested the known issues. It is open.

**How it shows.** Two members' disks are put back to images from before a promote, and start beside the three members that missed it. The other copy is then granted the same epoch.
So it is when a whole cluster is restored from images of its disks, or a zone that no other zone heard after the images were taken.

**Cause.** A quorum of five allows for one old disk. The three witnesses in reach last heard the two nodes at the moment of the images, and so confirm them.

**Why no rule helps.** Nodes 5 to 7 stop at a moment T. Later, nodes 1, 2 and 5 to 7 run, and `s0` asks for epoch 2.

| history | what happened after T | a grant | no grant |
| --- | --- | --- | --- |
| A | Nodes 1 to 4 lost power at T. Nodes 3 and 4 are gone for good | Right | Breaks the promise that five members commit after a power cut |
| B | Nodes 1 to 4 granted epoch 2 to `s1`, and lost power. Disks 1 and 2 went back to T | Breaks the promise of one primary for an epoch | Right |

The five nodes have the same bytes and hear the same messages in both. Only nodes 3 and 4, and `s1`, know the difference, and they are silent.
For a whole cluster, take all seven disks back to T. Then no node knows, and even a quorum of seven grants.

**What was tried.** Release 0.3.0 needed all seven members after a power cut. That covers three old disks and no more, and it left 79,144 cells stuck after an ordinary fault.
[Five until renewed](../five-until-renewed.md) has the other options.

**Tests.** `LimitsOfWitnessesTest.twoOldDisksGiveNoEpochTwice` and `norDoesAClusterThatIsRestoredFromImagesOfItsDisks`, expected failures.

**An attempt to refute this** corrected it, and left it standing.
A second model looked for a signal, and found none that always holds: witnesses outside the cell and `s1` may be as silent as nodes 3 and 4, and a drive's counter of writes or a TPM is missing or goes back with the image on many virtual machines.
A vote that waits for a fifth node would leave a trace, but nodes 1 to 4 are a majority and must commit alone.
A quorum of six after a reboot covers two old disks, but fails history A, and does nothing for a whole cluster.
Epochs that are drawn from the clock after a reboot would keep the two primaries out of one epoch, but the dropped copy would still be granted, and the blocks that `s1` acknowledged would be lost.
So the promise that no rule can keep in history B is that an acknowledged promote is never undone.
