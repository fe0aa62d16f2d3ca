# A revocation by a command of 0.5.0 lost to an earlier one

**Found by** a model that tested the fixes to backup, restore, recovery and bars.

**How it showed.** On the small side of a cut, a revocation by 0.6.0 exited with 4, and a credential was issued. On the large side, a later revocation by 0.5.0 exited with 0. When the cut healed, that credential worked again.

**Cause.** [An earlier fix](revocation-undone-by-older-one.md) made a revocation's version its generation, which is the time in seconds. A command of 0.5.0 counts versions from 1, so it lost to any revocation by 0.6.0 that it had not seen.
Bars, unbars and the entries of removed servers are not affected: both releases count their versions the same way.

**Fix.** A node never lets a generation fall. If a merge lowers one, the node at once writes the higher one back with the next version, and gossip spreads that.

**Not chosen.** Nodes could raise each revocation's version to its generation. In a mixed cluster, an earlier revocation on a new node would then beat a later one on old nodes, even if both came from commands of 0.5.0.

**What is left.** The later revocation still loses if only nodes of 0.5.0 hold it, as [they merge by version alone](old-release-keeps-its-faults.md). So revoke with the command of 0.6.0 from the start of an upgrade.

**Cost.** A node keeps one more number in memory for each revoked name.

**Test.** `RosterTest.aRevocationByAnEarlierReleaseOutlastsAnEarlierOneOfAHigherVersion`. What is left is an expected failure: `RosterTest.aRevocationThatOnlyNodesOfAnEarlierReleaseHoldOutlastsAnEarlierOne`.
