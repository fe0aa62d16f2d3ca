# `remove --lost` counted copied folders as survivors

**Found by** a model that tested the operator's tools.

**How it showed.** Three members ran on folders restored from files, one on its own disk, and three were off with whole disks.
`remove --lost` took the last three out with no warning. They had a confirmed failover, which the copies lacked.

**Cause.** Such a cell is counted as waiting for proof. The cost of a removal took in only the cells that need a recovery or more nodes.

**Fix.** For a removal, the seats in a copy count as void, as they do for `recover`. A node that is still asking its witnesses counts as down.
A removal that would leave any cell waiting for a vouch is refused too, since only the removed nodes may have what a rebooted disk lacks.

**Cost.** In that last case the operator must first vouch, or give `--accept-loss`.

**Test.** `ProofTest.disksInDoubtAreNoSurvivors`.
