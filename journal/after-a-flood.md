# Why calls were slow after a flood

## The problem

On real nodes, a few operations still took a second each, six seconds after a flood had ended. In simulation, reads waited for seconds after a flood from 3,000 clients.
[Two earlier attempts](bugs/slow-after-flood.md) had concluded that only refusing more could help. There were three other causes.

## A writer waited for itself

We noted every operation's wait and attempts. The slow ones were writes with four to six attempts, on calm nodes, to volumes that had only one writer.

A ballot's round is the time that its write has waited. A write whose condition fails is answered without a vote, and leaves its promise behind. After a flood, thousands of cells had a promise of a
write that had waited for seconds. The same client's next write took that for a senior rival, and stood back three times. A client now outranks the last promise that it left in a slot.

Seven nodes on two cores served 49 Java clients on two more. Half of the operations were conditional writes: 45,000 a second for 7 s, and then 6,400. The clients' builds took turns on one cluster, whose
heaps were large enough to need no full collection. Each figure is one run's longest wait, in ms.

| second after the flood | before | now |
| --- | --- | --- |
| 2nd | 1,618, 1,442, 1,376 | 488, 376, 1,604 |
| 4th | 1,198, 895, 777 | 56, 170, 69 |
| 6th | 1,055, 1,040, 551 | 57, 168, 114 |

That build had the next two changes too. This one changes nothing in the simulated floods, whose writes have no condition. Another client's write still stands back for such a promise.

## Crowded members did needless work, and clients gave up holding

- Behind queues a client asked four members for promises, and then all seven for votes. It now asks those who promised, and the others if a vote is late. All seven get the decision.
- A round that is held for silent members goes after 3 s, as its cell may have moved. That also happened when the members had told of queues that explain the silence.
  In a tenfold flood 6,000 rounds went that way, and filled the queues again. The 3 s now grow with the longest reported queue.

In simulation, 3,000 clients write for 4 s, and 300 reads come 2 to 3 s later. Each row adds to the one above, with one seed. A cell has the goodput, and the reads' median and longest wait in ms.

| | twice the capacity | four times | ten times |
| --- | --- | --- | --- |
| Before | 93%; 583, 2,892 | | 93%; 1,624, and some fail |
| Four vote, unless the first phase was repeated | 115%; 59, 641 | 108%; 4,428, 9,887 | 109%; 2,087, and some fail |
| Four vote | 130%; 1, 2 | 125%; 2,926, 6,529 | 122%; 3,573, 6,007 |
| Queues explain a silence | 130%; 1, 2 | 125%; 2,458, 5,566 | 124%; 249, 2,717 |
| **Four vote only behind queues of over 125 ms** | 129%; 1, 2 | 125%; 2,309, 5,566 | 125%; 262, 3,099 |

**The last row is there because the simulation misled us.** It promised a fifth more goodput for 300 clients too. But the 49 real clients got 18,600 to 25,400 answers a second, where they had 26,700 to 35,900,
in five turns each. Their requests share datagrams and syncs, so sparing a member saves little. We infer that waiting for the slowest of four slowed their windows. A limit of 40 ms still lost about a tenth.

**On real nodes these two changes showed no gain.** 3,000 servers sent 10,000 puts a second for 5 s to seven nodes on one core, in three turns without and with them. In the two runs on a calm host the median wait was
1,497 ms without and 1,529 with. The others followed the CPU that the host withheld: 2,650 and 7,291 without, and 1,778 and 4,021 with. The worst run on each side left puts unanswered, 16,483 and 2,699 of 56,000.

## Spikes at a third of the capacity

At 6,400 operations a second, the p99 rose from about 30 ms to between 150 and 570 every 4 to 16 s. The spikes fell together with full collections, which came on all members within about a second, since they have the same heap and the same writes.
[Collections](collections.md) has the cure. We also suspected the client's limiter of prolonging a stall. But with large heaps, stopping all nodes for 100 ms gave a p99 of only 111 to 134 ms.

## What did not ship

[The patch](../experiments/overload/flood-trials.patch) has a switch for each. They were tried on the fourth row.

| option | ten times: the reads' median, ms | verdict |
| --- | --- | --- |
| Nodes serve the newest request first once a queue is 100 ms long | 435 | Goodput fell to 88% at twice the capacity |
| Pauses of up to 2 s, and not 0.8 | 71 | A client would idle that long after any flood |
| The same, also for a client that is hardly behind | 26 | And bystanders would pay |
| The first repeat after 1 s, and not 0.25 | 259 | 6% more goodput, and each lost request costs a second |

## What was left

A crowd in which each client was only a dozen rounds behind was still served and not refused. At four times the capacity that took over 10 s, and later calls waited behind it. [It is now refused](bugs/crowd-runs-out-of-time.md).
