# When a node collects its whole heap

## The problem

A node's heap began at 64 MiB, and the serial collector collects all of it whenever the old generation has had to grow. That stops the node for 50 to 230 ms.
Members of a cell get the same writes, so they all stopped together, and no quorum was left to hide the pause.

| seen | pauses |
| --- | --- |
| A storm on nine nodes with 194,000 seats each. We read the logs of three | 66, 49 and 74 ms, within 0.3 s of each other, as repair began |
| 3,200 writes a second on seven nodes with 5,000 seats | 70 to 230 ms every 4 to 10 s, on all within a second. The p99 rose from 30 ms to between 250 and 570 |

Young collections are no such problem. In the largest wave of `waves` they stop a node for 3 to 6 ms on average, and mostly for under 26.

## The options

| option | verdict |
| --- | --- |
| A larger first heap alone | It ended the spikes of that run. But garbage then fills the whole heap, and members still collect together, only later |
| A concurrent collector | Not tried. Its threads and barriers would cost every request and every start |
| **A heap that starts at its full size, and a node that calls for the collection** | Chosen. Only touched pages take memory |

Each second, `FullCollections` takes the garbage to be the old generation less the rows and what else the last collection left. So new rows alone cause none.
A collection is due at 32 MiB, or at half of the rows if that is more, times a random factor from 1 to 2. A storm doubles that, and none starts at a crest.

## The result

The seven nodes took 3,200 writes a second for a minute, on six cores of a shared machine. Each column is one run.

| | a first heap of 64 MiB | now |
| --- | --- | --- |
| full collections | 18 | 6 |
| the most members that collected within one second | 5 | 3 |
| the median and the worst of the seconds' p99s, ms | 13, 65 | 12, 55 |

So the collections are fewer and mostly apart, but **this pair shows little gain in the tail**. Its pauses were of 40 to 105 ms, and seldom overlapped. The storm on nine nodes no longer had a long pause as repair began.

Our first version freed next to nothing: 39 MiB became 36. The collector may leave a twentieth of the old generation's size as dead space, which was now 50 MiB. `MarkSweepDeadRatio=0` ends that.

The price is memory: under steady writes a small node keeps up to 64 MiB of garbage, where it kept about 15. A heap that is nearly full is still collected when the JVM sees fit.
