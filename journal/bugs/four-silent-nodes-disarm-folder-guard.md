# Four dead nodes kept a machine from refusing an outdated folder

**Found by** a model that tested the fixes to folders on real processes.

**How it showed.** Four drained nodes had been stopped. Four others each refilled a wrong folder, and were then started together on their earlier ones. Those were accepted, and every cell was lost.

**Cause.** A machine refuses an earlier folder once the last one has taken over the seats. It went by whether a refill was still owed, and [that debt stays](owed-refill-is-given-up.md) while any four nodes are silent, partners or not.

**Fix.** The debt stays, but the machine no longer waits for nodes that the cluster has found dead. It needs a round that left no seat open, and answers from all but three of the other nodes.
A cell that only dead nodes could list has no quorum to refill from, so the earlier folder could not be told from an outdated one anyway, and an operator can overrule the refusal.

**Test.** `RefillTest.aRefillHasTakenAllInReachThoughFourNodesThatAreNoPartnersAreDead` fails without the fix. The script is `runbooks/four-silent-nodes-disarm-folder-guard`.

**What is left.** While one of the node's cells is lost, its earlier folder is still accepted, since that folder may bring the cell back.
