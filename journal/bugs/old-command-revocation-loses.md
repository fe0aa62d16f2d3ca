# A revocation by a command of 0.5.0 lost to an earlier one

**Found by** a model that tested the fixes to backup, restore, recovery and bars.

**How it showed.** On the small side of a cut, a revocation by 0.6.0 exited with 4, and a credential was issued. On the large side, a later revocation by 0.5.0 exited with 0. When the cut healed, that credential worked again.

**Cause.** [An earlier fix](revocation-undone-by-older-one.md) made a revocation's version its generation, which is the time in seconds. A command of 0.5.0 counts versions from 1, so it lost to any revocation by 0.6.0 that it had not seen.
Bars, unbars and the entries of removed servers are not affected: both releases count their versions the same way.

**Fix.** A node never lets a generation fall. If a merge lowers one, the node at once writes the higher one back with the next version, and gossip spreads that.

**Not chosen.** Nodes could raise each revocation's version to its generation. In a mixed cluster, an earlier revocation on a new node would then beat a later one on old nodes, even if both came from commands of 0.5.0.

**A second fix.** The later revocation still lost if only nodes of 0.5.0 held it, as they merge by version alone. So during an upgrade a revocation first keeps the version that it found, and wins only by its greater value.
Once most nodes have saved it, the command writes it again with its generation as the version. A later command of 0.5.0 that succeeds has then seen that.

**Cost.** A node keeps one more number in memory for each revoked name. During an upgrade a revocation is written twice.

**Tests.** `RosterTest.aRevocationByAnEarlierReleaseOutlastsAnEarlierOneOfAHigherVersion`, and the two tests after it.
