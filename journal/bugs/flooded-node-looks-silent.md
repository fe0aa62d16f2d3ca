# A flooded node was silent to the health survey

**Found by** a run of `stale-drain` with 2,000,000 volumes, in which up to 56 of 126 nodes did not answer the survey.

**How it showed.** `status`, `drain` and a replay's health log counted running nodes as silent. In simulation, a node with 3 s of reads in its queue answered no such question within 2 s.

**Cause.** The questions for a node's census, vitals, opinion and version waited in the queue of new client work, and were shed with it.

**Fix.** A node serves them with the refills, behind failovers and ahead of other client work. The node decides that, so commands of 0.7.0 gain too. Only holders of the cluster key may ask them.
The heartbeats' queue was not chosen, since a busy monitor could then delay failovers.

In [twelve pairs of real runs](crowd-runs-out-of-time.md) with 18 nodes on two to four cores, a survey every 0.5 s waited 0.3 s for each node. It missed 8,524 answers of running nodes without this fix and the limiter's, and 3,961 with both. On the calm host it missed 1,784 and 590.

**Cost.** None was measured.

**Open.** A question still waits in the node's socket and for its core, and is lost if the socket overflows.

**Test.** `FloodedNodeTest`.
