# A full member that was behind blocked repair and attaches

**Found by** a model that tested disks, reboots and bars.

**How it showed.** A member past 90% had missed a `put`. Three other members then died, or one did while three were full. 75 s later the cells were not mended, and attaches ended as `no_majority`, though `what-if` had said that the stop was safe.

**Cause.** Such a member took a larger state only for a failover or a new generation. It could not promise in the slot that would decide that generation.

**Fix.** It takes any state that a round carries or [relays](full-member-hangs-agents-promote.md) to it. The thrift moved to the proposer, which knows whether the member is needed: except for a failover, it carries the state only when it has to ask again.

**Cost.** A full member can grow by what its cells have decided. Clients of 0.5.0 carry the state at once.

**Left.** A member whose rows have passed its heap's ceiling still takes no larger state, as that would end the process. `what-if`, `rollout` and `remove --lost` now count it as down, which `what-if` showed for a real node at 173% of its capacity. With most nodes so full, they call no stop safe.
[`explain` and the counts of cells](heapless-member-counts-as-healthy.md) followed later.

**Tests.** `FullNodesTest.orUntilAnAttachOrAShrinkingWriteDoes`, the two after it, and `SlackProofTest.aMemberThatHasNoHeapToCatchUpCountsAsDown`.
