# `what-if` and `rollout` counted a node whose disk hangs as a voter

**Found by** a model that looked for more of [one kind of fault](remove-counts-wiped-node.md).

**How it showed.** In a simulation one member's syncs never ended. The stop of three more members was called safe.

**Cause.** Such a node still answers a survey, and its vitals named only a disk that had failed.

**Fix.** It now says that it has waited a second or more for a sync, and then counts as down before a stop or removal.

**Cost.** A rollout may wait while a disk is that slow.

**Test.** `ProofTest.aNodeWhoseDiskHangsIsNoVoter`.
