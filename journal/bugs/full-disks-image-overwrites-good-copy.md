# An image of a full primary overwrites the good copy

**Found by** a model that tested the latest fixes of supervised volumes on real processes.

**How it showed.** A primary's disk was full, and hosts went on writing blocks in place. An image from that time was started without a bar. It passed for whole with both servers up, and an acknowledged block was lost, in three of three runs.

**Cause.** A full disk cannot save a new count, so the count stands still while blocks change.

**Fix.** Counts are [overwritten in place](growing-file-eats-the-reserve.md). A copy that cannot save its count even so treats its disk as failing, and the volume goes to its peer. An only copy goes on serving, as no better copy is at stake.

**Cost.** A pair in which neither copy can save a count serves nobody until one can.

**Tests.** `FormsTest.statesAndCountsTakeNoNewRoom`, `EvidenceTest.imageFromTimeWhenNoCountCouldBeSavedGivesWay`, and the script `pairs/full-disks-image-overwrites-good-copy`.
