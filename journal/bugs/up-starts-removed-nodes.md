# Removed nodes that started first granted promotes

**Found by** reasoning, when recovery was built. A model that tested the known issues showed it on real processes.

**How it showed.** Four nodes were removed as lost, and their volumes recovered. Later `up` started them before the others. They granted 20 of 20 promotes to a dropped copy.

**Cause.** A node learned of its removal only from other nodes.

**Fix.** `remove` and `seeds` write the removed names into the cluster file. `node` refuses such a name, `up` passes over it, and whoever reads the file sends it nothing.

**What was left.** Four removed nodes that have the old file and hear nobody else cannot tell a removal from a cut. So they went on granting promotes, and `recover --claims` called its own choice proven.

**Second fix.** The nodes cannot be stopped, but their grants are harmless if no server hears them. Only the servers that a volume's latest claims name can take its old cell further.

- A client saves the removed nodes that it knows of with its locations. It neither asks them nor takes their late replies, even after a restart on an old file.
- `tidepool claims` prints those nodes.
- `recover --claims` settles a lost volume only if each of those servers ignores every removed node.

| option | verdict |
| --- | --- |
| A node votes only while it has lately heard from most of the cluster, and `remove --lost` waits that out | It needs true clocks, and stops every majority that is merely cut off |
| Rotate the key | The four nodes and the server still share the old one |
| `recover` waits until every storage server has saved the removal | One dead server would block every volume |
| **It waits for the servers that the latest claims name** | Chosen. Their claims were needed anyway, so no further server must be alive |
| Only for the primary | The model refutes it: the secondary takes over in the old cell |
| Let claims without the new column pass | That takes silence for proof |

**What cannot be fixed.** A named server makes no claim, and four removed nodes are silent.

| history | what happened | the volume is recovered | it is not |
| --- | --- | --- | --- |
| A | The server and the nodes are destroyed | Right | The volume is lost for good, though its other copy is whole |
| B | They run beyond a cut, and the server promotes | Two primaries take writes | Right |

All that the command can reach is the same in both. So `--claims` leaves such a volume open, and `--copies` and `--trust-records` are the operator's word that it is history A.
A reader beyond the cut can also be shown the old cell's last record. It has heard of nothing else.

**Cost.** A line in the cluster file and in each locations file for each removed node. Claims can be gathered only once the servers know of the removal, which takes an agent up to 45 s.
A storage server's own claims command must print the new rows, or its volumes need a plan. A server that loses its locations file and has an old cluster file forgets the removal until it reaches the cluster.

**Tests.** `RecoveryTest.lostCellsAreReplacedAndTheirOldMajorityCannotComeBack`, `JudgeTest.claimsProveNothingWhileAnHeirMayHearRemovedNodes`, `ClientLoopTest.aRemovalOutlastsARestartOnAFileThatLacksIt` and `TransportTest.aNodeThatWasBannedAfterItWasAskedIsNotHeard`.
`claims.pml` checks the rule with `RUNS_ON`, and `testing/faults/pairs/removed-nodes-run-on.sh` stages it on real processes. `LimitsOfRecoveryTest` shows the removed nodes' grant, as an expected failure.

**Checked** by a model that wrote none of it. "What cannot be fixed" holds. In history B the server promotes because it has lost its peer, so that copy cannot fence it.
Only a lease could end the old cell unheard, and that needs true clocks and stops a majority that is merely cut off. The default waits, which is safe.
