# A process that started in a cut gave up on keyed writes early

**Found by** a model that checked a record of requests under faults.

**How it showed.** An agent restarted in a cut, and got a keyed attach with 10 s to run. It answered `unknown` with a retry hint after 0.5 s, though the cut ended 2 s later. A promote does not take this path.

**Cause.** `Desk.unlessAhead` asked for the cluster's time only once.

**Fix.** It asks again while the timeout leaves room for that, which is about 1 s. The write gets the time that is left.

**Cost.** Such a write holds its place in the agent for as long as others do in a cut.

**Test.** `AgentCredentialTest.aKeyedWriteUsesItsTimeoutThoughTheAgentBeganInACut`.
