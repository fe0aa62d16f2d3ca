# A backup took its servers from one stale node

**Found by** a model that tested the operator's tools.

**How it showed.** Three nodes had missed `add-servers`, and were cut off from the rest. About one backup in five lacked that server, and exited 0.

**Cause.** The roster came from any one node, while a change is confirmed on four.

**Fix.** `backup` merges the rosters of all nodes that a change can be confirmed on. If four of them are silent, it still writes the file, says so, and exits 5.

**Cost.** Up to 64 more pulls, and 2 s or more if a node is silent.

**Test.** `RosterTest.aFreshCopyHasEachConfirmedChangeOrIsNotGiven`.
