# The agent kept every volume's whole state, and ran out of memory

**Found by** a model that tested the samples and the agent.

**How it showed.** A server stored 8,000 bytes in each of 6,000 volumes, by transactions that also read them. Its agent died at about 4,870.

**Cause.** Each route kept its cell's last state, of up to 24 KiB, and held routes have no bound.

**Fix.** Every Java client, and so the agent, keeps the states of idle routes within a tenth of its heap (`IdleStates`). The longest idle lose theirs, and keep their locations and records.

**Not chosen.** Dropping states in the route cache, which cannot see whether a proposer is using one. And `cacheAtMost`, which would lose locations as well.

**Cost.** The next request for such a volume fetches its state again. States of up to 1 KiB are not counted. Clients in one JVM have a tenth each.

**Test.** `KeptStatesTest`. On real nodes, all 18,000 transactions now succeed.
