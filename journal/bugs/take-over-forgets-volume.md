# Two recoveries forgot a volume, and an epoch got two primaries

**Found by** reasoning, when turns were built. A model that tested the known issues showed it on real processes.

**How it showed.** One `recover catalog` was suspended just before it made a shard. A second took over, searched the nodes, and was suspended too. The first made its shard, and volumes were created in it. The second replaced that shard.

**Cause.** A run looked at its turn and then installed. Nodes did not check the turn.

**Fix.** Seals and new shards go in a message that carries the run's id, and a node refuses it unless that run has its turn. The successor has every node's turn before it searches, so it sees all that the other ever installs. A restarted node refuses both.

**Cost.** One method, used from protocol level 4 on. Below that level the window is still open.

**Test.** `SalvageTest.aRunThatWasTakenOverCanNeitherSealNorMakeAShard`.
