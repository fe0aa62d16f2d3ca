# `status` said "All is well" while restarted nodes refused every HTTP call

**Found by** CI's soak, once, and traced by a model.

**How it showed.** The soak waits until `status` shows every node as up and every cell as whole, and then reads each volume over HTTP, trying five nodes at random. One read got no connection at its last try.
On that seed, the round that ends at about that time restarts three of the nine nodes. The run's own logs were not kept.

**Cause.** A node votes first, and opens its port only after it has caught up and loaded the gateway's code. It reports that it is doing so, but only `init` and `up` looked. So `status` called it up, which was true of its votes alone.
With three ports closed, one read in 243 draws closed ports five times. It is an older bug: 0.7.0 has the same code.

`rollout` took the same word for proof that a node was back. So it could stop the next nodes while the last ones served no callers, and before they had found that a new certificate does not load.

**Fix.** Such a node is `starting`, and the cluster is not healthy. `rollout` waits for it, as for any node that is not fit. The soak is unchanged.

| other option | why not |
| --- | --- |
| Have the soak wait for the ports | It hides what an operator's script meets too |
| Listen before voting, and let connections queue | A failover would wait there for seconds, where a refusal sends it to another node at once |

**Test.** `AdviceTest.aClusterIsNotHealthyUntilEveryNodeHasOpenedItsPort`. In the script `runbooks/healthy-before-ports-open`, 30 of 30 ports were closed without the fix, and none with it.

**Cost.** Each step of a rollout also waits for the ports.
