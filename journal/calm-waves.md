# Taking the pauses and naps out of a wave

## The problem

[Through leaders](time-through-leaders.md), the promotes' p99 in `waves` was 123 to 235 ms, and a quarter of ZooKeeper's is 90. A model did the work and the measuring below.

## One node a machine

The same 63 machines with 4 cores and 507,000 volumes lost a rack twice in each layout. Every history verified.

| nodes on a machine | promotes' p50 / p99, ms | attaches' p99 | datagrams for a promote | with its attach |
| ---: | --- | ---: | ---: | --- |
| 11 | 44 / 187 and 57 / 214 | 180 | 12 | 28 to 31 |
| 1 | 22 / 95 and 22 / 94 | 80 | 8 | 19 |

So the manual now advises one. It costs something when a zone returns: one loop then does all of its machine's catching up, and the returning checks' p99 was 6.5 s against 1.1.
