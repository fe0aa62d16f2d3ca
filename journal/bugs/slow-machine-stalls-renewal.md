# A zone's renewal did not end beside one slow machine

**Found by** a model that changed repair, and saw that `CrowdingTest` passed only by the luck of its seed.

**How it showed.** In simulation a zone reboots, and one machine with four nodes is four times slower than the rest. On three seeds of four the cells were not whole after 110 s. The slow nodes were taken for dead again and again.

**Cause.** Besides [repeats](slow-node-stays-swamped.md), a third or more of the requests at the slow nodes were for catching up. A rebooted node probes each partner that it has missed, and gave it 200 ms. The slow node's queue was 2 s, so by our reading no probe could succeed, and they kept its queue long.

**Fix.** The slow node reports its lateness, and a partner is given twice that on top.

| option | whole after, on seeds 21 to 24 |
| --- | --- |
| The node reports its lateness, and `RoundGate` | 16 to 86 s |
| **Partners also wait for it** | 49 to 63 s |

**Still open.** The slow machine's nodes are still taken for dead on the way. Its core takes 500 messages a second, and the other 140 nodes each send one batch or question at once, so its socket overflows.
Clients did not feel that in a run with 200 requests a second: all were answered, with a p99 of 125 ms, and the cells were whole after 65 s. A zone of 933 nodes was not tried again, so its end has still not been seen.

**Cost.** A rebooted node waits up to 10 s longer for a partner that says it is that late.

**Test.** `CrowdingTest.renewalEndsThoughManyCellsNeedTheVoteOfOneSlowMachine`, whose last check is an expected failure.
