# After nodes restarted, `keys retire` forgot a cut-off agent

**Found by** a model that tested the [five minutes' wait](retire-misses-cut-off-agent.md) for such an agent.

**How it showed.** An agent with only an old credential was cut off, and the seven nodes restarted one by one. The key was retired 80 s after the cut, and the agent could not fail over.

**Cause.** Nodes remember credentials only in memory, and the command believed one that had listened for 60 s.

**Fix.** While some server is unheard, two or more nodes that have run for under five minutes are an obstacle. Nodes report their uptime. For one of 0.5.0 the command compares clocks.
The long lists of holders are now fetched every 10 s, not twice a second.

**Left.** One node's start is no obstacle after 60 s. The wait then counts from when another node last heard the agent, and is lost if none did.
The script of [another bug](agent-goes-back-to-old-credential.md) requires that, since it retires a key soon after one restart, with a server unheard. Closing the gap needs nodes to store whom they heard, which we did not try.

**Cost.** After a rollout, or the founding, `retire` can wait four minutes more.

**Tests.** `KeyObstaclesTest.nodesThatStartedLatelyMayHaveForgottenAServer`. `soMayOneAlone` is an expected failure.

**Checked** by a model that wrote none of it. The first test fails if young nodes are no obstacle. It covers the rule, and not that the command applies it.
