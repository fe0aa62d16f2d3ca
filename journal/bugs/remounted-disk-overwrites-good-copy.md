# A disk that was unmounted for one boot overwrote the good copy

**Found by** a tester, which was a model, with `testing/faults/lifecycle/remounted-disk-overwrites-good-copy.sh`.

**How it showed.** A server ran for a while on its bare mount point, and got a new copy there. After a power cut the disk mounted again. Its old blocks became the primary's, and were copied over the good ones.

**Cause.** A copy kept `whole` whenever the newest record named it, however many epochs it had missed.

**Fix.** A copy compares the last epoch in which it was whole with the key `last-served`. Its state also names its server, so a disk in the wrong machine is left alone. See [the design](../evidence-of-copies.md).

**Test.** `EvidenceTest.diskThatWasUnmountedForOneBootIsNotWhole`, `diskOfAnotherServerIsLeftAlone` and `noSwapOfDisksOrAttachByHandLosesWrites`.

**Cost.** One more write to the cell in each failover.
