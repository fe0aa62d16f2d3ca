# The simulator's operator vouched for a restored disk

**Found by** the simulator, in a sweep of one cell: one seed in 15,000.

**How it showed.** A read missed a decided write.

**Cause.** The fault was in the simulator. Its operator vouches only for disks that were never restored, and it took every restore without a reboot to be exposed by the mark. Since [a mark of another run proves nothing](../what-a-mark-proves.md), such a log is kept, in doubt. The operator then vouched for it, and the member answered in full without its vote.

**Fix.** The simulator counts a restored disk as rolled back whenever its rows are kept against the mark. No check changed. A real node treats a log in doubt as a copy, which a plain vouch does not cover.

**What stays.** `vouch --moved` for such a disk is a false word, and can lose a write. Up to 0.5.0 the log would have been set aside first.

**Test.** `DoubtfulLogTest` shows the real node's guard. It passed before, too.
