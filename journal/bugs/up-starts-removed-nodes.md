# Removed nodes that started first granted promotes

**Found by** reasoning, when recovery was built. A model that tested the known issues showed it on real processes.

**How it showed.** Four nodes were removed as lost, and their volumes recovered. Later `up` started them before the others. They granted 20 of 20 promotes to a dropped copy.

**Cause.** A node learned of its removal only from other nodes.

**Fix.** `remove` and `seeds` write the removed names into the cluster file. `node` refuses such a name, `up` passes over it, and whoever reads the file sends it nothing.

**What cannot be fixed.** Take four nodes and a server that have the old file, and hear nobody else. In one history the other nodes are merely cut off. In the other, the four were removed and their cells recovered. Their disks and messages are the same in both. Granting a promote gives two primaries in the second. Refusing it breaks the promise of an answer from any majority in the first. So that case rests on the operator's word in `remove --lost`.

**Cost.** A line in the cluster file for each removed node, which 0.5.0 ignores.

**Test.** `RecoveryTest.lostCellsAreReplacedAndTheirOldMajorityCannotComeBack`. `LimitsOfRecoveryTest` has the rest as an expected failure.

**An attempt to refute this** corrected it, and left it standing.
A second model tried a lease, by which a node votes only while it has lately heard from most of the cluster, and `remove --lost` waits that out.
It is safe if clocks run true, but stops every majority that is merely cut off; and a wait at each start does the same, and misses nodes that never stopped.
One rule keeps both promises: `recover` waits until every storage server has saved the removal, since the lost cell may have attached any of them.
But one dead server then blocks recovery for good, unless the operator gives the same word for that server.
Rotating the key does not close the case either, as the four nodes and the server still share the old one.
