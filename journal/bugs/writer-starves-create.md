# Writes to a missing name made its creation fail

**Found by** a model that tested creating, deleting and reusing names under load.

**How it showed.** With one of nine nodes dead, keyed writes went to a name five times a second. Five of eight creations of such a name failed.

**Cause.** The writes raised the name's fence twice a second, and each rise defeats a claim under way. A try that meets a dead node takes over a second. Before each retry the creator forgot which nodes were silent, so it waited for the same one again, and it had three tries in all.

**Fix.** Silent nodes are pardoned only after a try that lacked seats, and only such tries count towards the three. A creation that loses its claim has 16 tries, within its deadline.

**A second fix.** A creator whose every try took over half a second still lost to each fence. Once it has lost twice, it now tells the shard's members, which put fences off until the name is claimed, for at most 10 s (`FenceHold`).
Meanwhile a keyed write to a missing name of that shard waits, or ends as unknown. Nodes of 0.5.0 ignore the message.

**Test.** `CreationTest.fencesDoNotStarveACreationThatMeetsADeadNode` and `norOneWhoseEveryTryIsSlow`.
`KeyedRequestsTest.aDeadCreatorsHoldDelaysOnlyA404AndEnds` shows that a dead creator's hold delays no volume and no other creation. It was left at 10 s, since a shorter one would starve slow creators again.
