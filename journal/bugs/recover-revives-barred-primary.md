# `recover catalog` made volumes whose primary was barred

**Found by** a model that tested the fixes to restore, recover and bars.

**How it showed.** A `create --csv` was killed, and `bar s1` exited 0. Then 5 of 12 nodes were lost. After the runbook, 59 and 89 volumes had the primary s1, and its writes were granted.

**Cause.** A bar defeats the cell of a stopped creation by raising its name's version in the catalog. The cell stays. A rebuild gives a free name to any cell that bears it, and only lost cells were checked against the bars.

**Fix.** A recovery hands over each living cell that names a barred or removed server, by the same requests as `bar`. `recover catalog` does so before it publishes the shards, so nobody finds the cell by name until then. `recover volumes` does so last, which covers a bar that was unfinished or came from the backup. Each such volume is listed. If one does not answer, the exit is 5, and the operator must bar the server again.

**Not chosen.** Dropping the cell is a guess, since the shard's survivors may have missed its claim. Sealing it, to send it through the plan, could lose a write that it confirms meanwhile.

**What remains.** The volume of a creation that never got its name still comes back, with its other copy or a stand-in. If its hand-over gets no answer, the shard is published all the same, and the barred server can use the volume.

**Cost.** Three or four requests for each such volume.

**Test.** `RecoveryTest.aRecoveryLeavesNoLivingCellToABarredServer`.
`LimitsOfRecoveryTest.theCellOfAStoppedCreationGetsNoName` is an expected failure.
No test shows the unanswered hand-over. Every node must answer the roll calls just before and after it, and the command runs only against real processes, with no place to hold it between the two.
