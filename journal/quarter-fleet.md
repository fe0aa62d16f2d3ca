# Leaders and lives at the fleet's density

## The question

Leaders and lives were measured on one machine, where 36 large nodes put many cells into each datagram and each sync.
On a fleet a node has 5,000 seats and hundreds of partners, and [the prototype gained no time there](what-helps-a-fleet.md). One machine cannot say:

1. What do a promote and its attach cost through leaders when few requests share a batch, and what holds up a rack's waves?
2. Is every call answered when a zone dies?
3. What fills the cores when a zone returns from a power cut with lives, and when is it whole?

## The smallest cluster that answers it

These depend on the nodes to a core and the partners of a node, which bands hold to 450 at any size. So a quarter of the fleet will do: 63 machines of 4 cores, with 693 nodes and 500,000 volumes.
The manual is to advise one node a machine, so the same machines also ran 63 nodes of 58,000 seats.

## The first runs

A model measured one cluster of each layout, just after leaders became the default. `waves` was played on two racks of each. Every history passed, and every promote, attach and check was answered.

```sh
experiments/fleet/prepare kit hosts '--full --volumes 500000 --nodes 693 --servers 10000 --racks 6 --seed 40417' waves waves-again zone power read-back
```

The machines, the limits and the columns are those of [the full-size run](full-size-0.8.0.md#the-run). The two layouts had different virtual machines, and the second's cores were about a third slower.
The seed gave them different waves. [The reports](../experiments/fleet/results/63-leaders.txt) have every phase. Times are in ms.

| phase | nodes a machine | limit | 50% / 90% / last | tail | a request, p50 / p99 | cores up to the 90%, in %: computing / sending / kernel's workers / disk / stolen / idle | why the last were last |
| --- | ---: | ---: | --- | ---: | --- | --- | --- |
| A rack's largest wave: 6,058 promotes | 11 | 103 | 163 / 260 / 285 | 25 | 62 / 181 | 32 / 12 / 7 / 10 / 10 / 29 | Slow members: 149 of the storm's slowest 150 touched a machine that was 40% stolen |
| The same: 6,106 | 1 | 123 | 175 / 226 / 252 | 26 | 35 / 116 | 16 / 13 / 7 / 6 / 8 / 49 | Slower: 14% stolen, against 8 |
| Its 15,000 attaches | 11 | 9,877 | 9,819 / 9,862 / 9,932 | 70 | 17 / 183 | 13 / 6 / 6 / 10 / 9 / 55 | They were due last |
| | 1 | 9,735 | 9,682 / 9,729 / 9,791 | 62 | 14 / 80 | 6 / 5 / 5 / 7 / 5 / 71 | They were due last |
| A zone's largest wave: 42,097 | 11 | 163 | 391 / 419 / 455 | 36 | 152 / 281 | 40 / 19 / 9 / 11 / 14 / 7 | Slower: 22 against 12 |
| The same: 41,896 | 1 | 156 | 406 / 413 / 422 | 9 | 91 / 292 | 24 / 17 / 6 / 5 / 7 / 41 | Slower: 26 against 5 |
| The returning zone's 99,977 checks | 11 | 2,002 | 3,149 / 3,229 / 3,232 | 3 | 113 / 1,113 | 43 / 13 / 7 / 8 / 11 / 18 | Slower: 26 against 9 |
| | 1 | 2,002 | 8,192 / 8,333 / 8,364 | 31 | **476 / 6,505** | 14 / 10 / 5 / 5 / 9 / 57 | All waited alike, with most cores idle |
| A zone boots. Its nodes vote | 11 | 3.3 s | 5.1 / 7.4 / 7.4 s | 0 | | 84 / 5 / 2 / 1 / 4 / 4 | Slower cores, and more nodes |
| | 1 | 0.7 s | 2.0 / 2.4 / 3.5 s | 1.1 s | | 32 / 5 / 2 / 1 / 9 / 50 | Slower: 34 against 5 |
| They have asked all partners | 11 | | 13.1 / 17.4 / 28.1 s | 10.7 s | | 72 / 8 / 4 / 3 / 4 / 9 | More nodes: 14 against 11 |
| | 1 | | 11.2 / 11.8 / 12.8 s | 1.0 s | | 22 / 6 / 3 / 3 / 10 / 56 | Slower: 42 against 7 |

| | 0.8.0, [on such machines](what-helps-a-fleet.md) | leaders, 11 nodes a machine | leaders, one node a machine |
| --- | --- | --- | --- |
| A rack's promotes, p50 / p99 | 47 to 64 / 277 to 415 | 44 / 187 and 57 / 214 | 22 / 95 and 22 / 94 |
| Datagrams for a promote, and with its attach | 22, and 72 to 85 | 12, and 28 to 31 | 8, and 19 |
| The nodes' CPU for them, ms | 3.1 to 3.6, and 15 to 16 | 1.9 to 2.0, and 11 | 1.1, and 4.1 |
| A zone's promotes, p99 / longest | | 325 / 605 | 280 / 405 |
| Writes that fail 10 to 15 s after a zone's boot, and 15 to 20 | | 4.4%, 0.2% | 0.1%, none |
| Cells with no dead member are whole after | | 38 s | 33 s |
| All cells are whole after | | 73 s | 81 s |
| Swaps for each of the dead machine's seats | | 2.0 | 2.6 |

### What they showed

- **A dead zone no longer fills the cores with attaches.** Requests took 1.02 tries, where an attach of 0.8.0 took three.
- **Small nodes pay for waking and syncing, and not for Java.** In a wave a loop ran for 7% of the time and waited for a core for 26%. A sync took 10 to 16 ms, against 2.6 at rest.
- **One slow member makes the tail.** With no slow machine a rack's promotes had a p99 of 122 ms, and with one slow member 210. For the zone on large nodes, it was 186 and 333.
- **A large node does everything on one loop.** Its rejoin took 9 s with three cores idle, and the returning zone's checks waited for seconds.
- **About 50,000 swaps in the first 42 s mended no dead seat.** The dead machine's cells then waited for the hold to end, at about 60 s. One of 21 machines was dead and one was wiped, which is more than the full-size run's share.
- **Callers with no quorum ask the catalog again and again.** That was 28 to 40% of the rebooted nodes' requests.

## After the pacer, the refill's precedence and the leader's intake

The layout with one node a machine ran again with the same seed, at 8dd7bf0e. Every history passed, and every promote, attach and check was answered.
**Its hosts were noisier:** the median machine lost 5 to 12% of its cores, against 1 to 3. So small differences in time mean nothing.

| | before | after |
| --- | --- | --- |
| A rack's promotes, p99 | 95 and 94 | 224 and 121. Of those that touched no slow machine, 114 and 95 |
| A zone's promotes, p99 / longest | 280 / 405 | **439 / 1,806** |
| Of those, the p99 with no slow machine, and with one slow member | 186, 333 | 275, **1,646** |
| Their attaches, p99 / longest | 244 / 481 | 790 / 7,521 |
| The returning zone's checks, p99 / longest | 6,505 / 7,653 | **158 / 833** |
| After a zone's boot: the median and the last node have asked all partners | 11 s, 13 s | 11 s, 31 s |
| Writes that fail 10 to 15 s after it, and 15 to 20 | 0.1%, none | 5.5%, 2.0% |
| Cells with no dead member are whole, and all cells | 33 s, 81 s | 36 s, 88 s |
| Swaps for each of the dead machine's seats | 2.6 | **1.4** |

One machine that was 46% stolen was a member in 977 of the zone's slowest 1,000 promotes. We infer that a slow anchor that still answers kept its callers, while six members had cores to spare.
The slow return also had a slow machine: the last tenth was 53% stolen.

**A wrong guess:** we took the look-ups in the catalog for callers' retries. They went on for 145 s, long after every write had a quorum.

## After the cure for slow anchors

The question for a third run of that layout: do callers now leave a slow anchor, and does the new hold on ordinary work after a death harm a zone's return on real cores?
It ran at 8be0a7ba, on hosts as noisy as the second run's. Every history passed, and every promote, attach and check was answered.

| | the second run | this run |
| --- | --- | --- |
| A rack's promotes, p99 | 224 and 121 | 195 and 154 |
| Its largest wave's last answer ÷ the limit | 2.5 and 2.7 | 2.3 and 1.9 |
| Datagrams for a promote, and with its attach | 8.3 to 8.6, and 19 to 20 | 8.7 to 9.0, and 20 |
| A zone's promotes, p99 / longest | 439 / 1,806 | 390 / **622** |
| Of those, the p99 with no slow machine, and with one slow member | 275, 1,646 | 217, **420** |
| Their attaches, p99 / longest | 790 / 7,521 | 321 / 980 |
| The returning zone's checks, p99 / longest | 158 / 833 | 193 / 738 |
| After a zone's boot: the median and the last node have asked all partners | 11 s, 31 s | 9 s, 14 s |
| Writes that fail 0 to 5 s after it, 5 to 10, and later | 29%, 10%, up to 5.5% | 9.4%, 0.1%, none |
| Cells with no dead member are whole, and all cells | 36 s, 88 s | about **22 s**, 90 s |
| Swaps for each of the dead machine's seats | 1.4 | 1.4 |

So the slow anchor's tail is gone, and the hold did no harm that shows. The cores were not full, though, so the hold may never have begun. The second run's return also had a slower machine than this one's.

## What stands in the way

- **A slow member still doubles the p99 of a zone's promotes.** Each run had other hosts, so such ratios and the datagrams compare better than times.
- **A dead machine's cells wait 60 s for the hold, and then take 30 s.** A large node's swaps run at about 3,000 a second, and fill two thirds of the loops' work.
- **Nothing here ran at full size, or beside 0.8.0 on the same machines.** The layout with 11 nodes a machine ran only once, before these changes.
