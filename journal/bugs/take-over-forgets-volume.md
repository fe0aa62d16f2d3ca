# Two recoveries forgot a volume, and an epoch got two primaries

**Found by** reasoning, when turns were built. A model that tested the known issues showed it on real processes.

**How it showed.** One `recover catalog` was suspended just before it made a shard. A second took over, searched the nodes, and was suspended too. The first made its shard, and volumes were created in it. The second replaced that shard.

**Cause.** A run looked at its turn and then installed. Nodes did not check the turn.

**Fix.** Seals and new shards go in a message that carries the run's id, and a node refuses it unless that run has its turn. The successor has every node's turn before it searches, so it sees all that the other ever installs. A restarted node refuses both.

**Cost.** One method, used from protocol level 4 on. Below that level the window is still open.

**On real processes.** The first script now ends in its set-up, since it needs a volume in the stale shard, and that shard is refused. Taking it would be the bug: the second run's search is older. The first run exits with 4, and the second goes on.
An adapted script suspends the first run one shard later, so that volumes are created and promoted between the two runs, and checks all of them. 0.5.0 forgot 3 of 7. With the fix all 4 were found, the second run exited with 0, and the other 196 names could then be created.

**Test.** `SalvageTest.aRunThatWasTakenOverCanNeitherSealNorMakeAShard`.
