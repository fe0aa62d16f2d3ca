# `status` took an empty count for health

**Found by** a model that followed the runbooks on real processes.

**How it showed.** With every disk failing, `status` said that every cell in sight could commit, and that set-aside folders could be deleted. No metric showed a cell in trouble.

**Cause.** A node with a disk fault counts no cells, and nothing asked whether anybody had counted them.

**Fix.** Health now needs a count from every catalog shard. The advice to delete set-aside data, and the word that every cell can commit, also need as many counted volumes as the catalog lists.

**Not taken.** Making health itself depend on that comparison. A volume that is created or moved during a survey can be missed, so `status` would fail at random on a busy cluster.

**Test.** `AdviceTest.anEmptyCountIsNotHealth` and `cellsWhoseDisksAllFailAreCountedForTheAlerts`. The script is `runbooks/status-blind-when-all-disks-fail`.

**The metrics.** A cell with no fit member is counted by the seat that its id picks, if that node's own disk fails. A first form lacked that condition. Nodes behind a cut see no fit member either, and `ScanningTest` and `MendingTest` caught them counting healthy cells as without a quorum. A cell is still missed if that one node is off.
