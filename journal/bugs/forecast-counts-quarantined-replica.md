# `what-if` and `rollout` counted a quarantined replica as a voter

**Found by** reading, when [quarantine](../poison.md) was built.

**How it showed.** With one replica in quarantine, the stop of three more of its cell's members was called safe.

**Cause.** The forecast judged a seat by its node alone.

**Fix and cost.** A replica in quarantine counts as down. At first its whole node did, which [stopped rollouts](quarantine-blocks-its-own-mend.md).

**Test.** `ProofTest.aQuarantinedReplicaIsNoVoter`.
