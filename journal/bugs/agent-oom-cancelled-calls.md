# Cancelled calls kept their bodies, and the agent ran out of memory

**Found by** a model that tested the API.

**How it showed.** During a cut of 12 s, a server retried 80 writes with bodies of 96 KB each second, and cancelled each try. The agent exited for lack of heap.

**Cause.** A body was counted until its caller left. The work went on after that, and could still reach two copies of the body. The work's own quota counts the decoded action, which was a sixth as large.

**Fix.** Both copies are dropped as soon as the handler has decoded them. What stays is what the quota counts. Nodes had the same fault, and share the fix.

**Cost.** None.

**Test.** `IntakeTest.workThatWaitsKeepsNoBody`.
