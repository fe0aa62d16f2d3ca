# `recover catalog` made volumes whose primary was barred

**Found by** a model that tested the fixes to restore, recover and bars.

**How it showed.** A `create --csv` was killed, and `bar s1` exited 0. Then 5 of 12 nodes were lost. After the runbook, 59 and 89 volumes had the primary s1, and its writes were granted.

**Cause.** A bar defeats the cell of a stopped creation by raising its name's version in the catalog. The cell stays. A rebuild gives a free name to any cell that bears it, and only lost cells were checked against the bars.

**Fix.** A recovery hands over each living cell that names a barred or removed server, by the same requests as `bar`. `recover catalog` does so before it publishes the shards, so nobody finds the cell by name until then. `recover volumes` does so last, which covers a bar that was unfinished or came from the backup. Each such volume is listed. If one does not answer, the exit is 5, and `recover catalog` leaves its shard lost until a later run has handed it over.

**Not chosen.** Dropping the cell is a guess, since the shard's survivors may have missed its claim. Sealing it, to send it through the plan, could lose a write that it confirms meanwhile.

**What remains.** The volume of a creation that never got its name still comes back, with its other copy or a stand-in.
Two histories leave the same rows on every survivor. In one, the creator installs its cell and dies. In the other, the four members of the shard that are later lost decide its claim, and the creation is confirmed. Dropping the cell would lose that volume.

**Cost.** Three or four requests for each such volume. One whose cell waits for a vouch, or is quarantined, holds up its shard and `recover volumes`.

**Test.** `RecoveryTest.aRecoveryLeavesNoLivingCellToABarredServer`.
`LimitsOfRecoveryTest.theCellOfAStoppedCreationGetsNoName` is an expected failure.
`RecoveryDoubtsTest` has the unanswered hand-over.

**Ended in 0.7.0**, with its expected failure, by [a new design](../volume-identity.md): such a cell waits for the operator's word (`SalvageTest`).
