# A rollout can pass a release that answers wrongly, and two can run at once

**Found by** a model that read the design of [the staged rollout](../staged-rollout.md). It is open.

**How it would show.** A release whose fault spares the rollout's own test operations, and leaves no request unanswered, reaches every node. Two rollouts from different machines can together stop more members of a cell than either allows.

**Cause.** A rollout counts the other requests' answers, and cannot know which are right. Its lock is a file beside the cluster file, and nothing in the cluster.

**Test.** None. The first needs a faulty release, and some fault passes any finite test. The second is a race between two commands on real nodes, and no test was written for it.
