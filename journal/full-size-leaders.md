# The main job at full size, with leaders and lives

## The question

Leaders and lives have run on [a quarter of the fleet](quarter-fleet.md), with no run of 0.8.0 beside them. That cannot say:

1. On all 2,800 nodes, is a rack's p99 half that of 0.8.0 on the same machines, and what holds up the largest wave?
2. Is every call answered when a zone dies, with 400,000 failovers?
3. Is a zone whole 30 s after a power cut, when each node has its full number of partners and gossip covers the whole fleet?

## The smallest cluster that answers it

The machines are those of [the run of 0.8.0](full-size-0.8.0.md): 252 of 4 cores. Each case is played once. Then the same machines are wiped, and 0.8.0 plays the same rack's death.

## The run

A model measured one run of 5c307876, and then one of 7249e8a2. Every history passed: 1,829,409 operations with leaders, and 222,000 with 0.8.0.
The power cut left 34 nodes dead and 11 wiped, on four machines.

```sh
experiments/fleet/prepare kit hosts '--full --nodes 2800 --seed 51207' waves zone power read-back
```

The limits and the columns are counted as in [the run of 0.8.0](full-size-0.8.0.md#the-run). [The reports](../experiments/fleet/results/252-leaders.txt) have every phase.
Times are in ms. "Stolen" compares the last tenth of the machines with the others.

| phase | limit | 50% / 90% / last | tail | a request, p50 / p99 | cores up to the 90%, in %: computing / sending / kernel's workers / disk / stolen / idle | why the last were last |
| --- | ---: | --- | ---: | --- | --- | --- |
| **A rack dies.** Wave 1: 12,621 promotes | 177 | 196 / 444 / 639 | 195 | 35 / 300 | 23 / 11 / 8 / 11 / 8 / 40 | Slower: 13% stolen, against 6 |
| Wave 2: 5,973 | 143 | 157 / 385 / 844 | 459 | 20 / 232 | 27 / 9 / 9 / 13 / 8 / 35 | Slower: 10 against 7 |
| Wave 3: 12,027 | 119 | 160 / 336 / 381 | 45 | 41 / 227 | 25 / 14 / 10 / 13 / 8 / 30 | Slower: 15 against 5 |
| **Wave 4: 24,368** | **115** | **168 / 670 / 854** | 184 | **55 / 438** | 22 / 12 / 8 / 12 / 9 / 37 | Slower: 14 against 6 |
| The same with 0.8.0 | 116 | 405 / 659 / 1,908 | 1,249 | 135 / 798 | 30 / 16 / 9 / 12 / 18 / 16 | Slower: 22 against 17 |
| Wave 5: 5,011 | 119 | 143 / 223 / 277 | 54 | 19 / 148 | 18 / 12 / 10 / 15 / 9 / 37 | Slower: 16 against 6 |
| 60,000 attaches | 9,328 | 9,207 / 9,309 / 13,395 | 4,086 | 13 / 256 | 13 / 7 / 7 / 10 / 8 / 55 | Eight took 11 to 15 tries, on idle cores |
| The rack returns: 60,000 checks | 2,002 | 2,112 / 2,226 / 2,226 | 0 | 18 / 234 | 57 / 19 / 7 / 3 / 12 / 2 | They were due last |
| **A zone dies. Wave 1: 178,002 promotes** | **130** | **5,142 / 7,641 / 10,110** | 2,469 | **853 / 4,179** | 42 / 19 / 9 / 10 / 11 / 9 | Slower: 17 against 10. Two were not answered |
| Wave 2: 80,517 | 171 | 2,800 / 4,257 / 10,124 | 5,867 | 424 / 2,508 | 44 / 18 / 9 / 11 / 11 / 7 | Two were not answered, after one try |
| Wave 3: 45,168 | 126 | 1,365 / 2,140 / 3,090 | 950 | 257 / 1,682 | 34 / 16 / 10 / 13 / 8 / 20 | Slower: 15 against 8 |
| Wave 4: 132,116 | 111 | 1,998 / 3,498 / 4,955 | 1,457 | 381 / 1,367 | 32 / 17 / 10 / 13 / 9 / 20 | Slower: 11 against 8 |
| 435,803 attaches | 10,888 | 16,330 / 18,913 / 20,839 | 1,926 | 114 / 3,948 | 27 / 13 / 8 / 9 / 8 / 35 | They waited, with cores idle. 57 were not answered |
| The zone's 435,803 checks | 2,002 | 7,040 / 9,044 / 10,657 | 1,613 | 185 / 1,419 | 38 / 16 / 10 / 12 / 6 / 18 | They waited, beside the moves of 435,000 cells. One was not answered |
| **A zone boots.** Its nodes vote | 3.7 s | 6.7 / 9.1 / 13.3 s | 4.2 s | a node: 5.6 / 10.8 s | 81 / 7 / 3 / 1 / 6 / 2 | Slower: 12 against 5. More nodes: 11.6 against 10.9 |
| They have asked all partners | about 4 s | 19.5 / 23.9 / 29.1 s | 5.2 s | a node: 17.7 / 27.8 s | 65 / 10 / 5 / 4 / 7 / 9 | Slower: 14 against 6 |
| Cells have a quorum, but for 1,306 | about 4 s | 21 / 26 / 47 s | 21 s | a write at 15 s: 650 / not answered | 63 / 10 / 5 / 4 / 7 / 11 | They had lost members |
| **Cells are whole, but for 1,306** | **about 5 s** | **32 / 71 / 82 s** | 11 s | a read at 100 s: 11 / 102 | 37 / 10 / 6 / 5 / 7 / 35 | They had a dead member, and repair holds back for 60 s |

## Beside 0.8.0

**The hosts were noisier during the run of 0.8.0:** they stole over 40% of 39 machines, against 7. So the second row is the fairer one, and the first flatters leaders.

| a rack's death | 0.8.0 | leaders | must |
| --- | --- | --- | --- |
| Promotes, p50 / p99 | 102 / 604 | 39 / 357 | half the p99: **missed** |
| Those that touched no slow machine | 73 / 252 | 34 / 181 | |
| Attaches | 112 / 780 | 13 / 256 | |
| The returning rack's checks | 305 / 7,511, and 163 not answered | 18 / 234, all answered | |
| Datagrams for a promote, and with its attach | 21, and 104 | 17, and 41 | 35: **missed** |
| The nodes' CPU for them, ms | 3.8, and 20 | 3.9, and 14 | |

The other cases were not played on 0.8.0 this time. Its figures are from its own run, which had other waves and noisier hosts.

| | 0.8.0 | leaders and lives | must |
| --- | --- | --- | --- |
| A zone's promotes and attaches that were not answered | 1,888 and 6,240 | 4 and 57 | none: **missed** |
| Writes that fail 15 to 20 s after a zone's boot | about 30% | 1.2% | under 1%: **missed** |
| Cells with no dead member are whole, after the boot | minutes | 35 to 41 s | 30 s after their nodes vote: at the edge |
| All cells that can heal are whole | 195 s | 82 s | |
| Swaps for each dead seat | 4.6 | 1.1 | 1.2 |
| Cells that wait for a vouch | 922 | 1,306 | |

We looked at 116 of the cells that waited. Each had lost three members or more, and the rest had rebooted. Bands probably explain why there are more of them.

## The gaps, largest first

1. **Live but busy nodes are given up in a zone's storm.** That caused 23,000 swaps while promotes waited, and about 20,000 more when the zone returned.
   We first blamed stale verdicts for all 560,000 swaps of that case, and for the rack's 61,000. That was wrong: the others were cells that followed their new secondaries, one move for each attach.
2. **A zone's first wave takes 60 times its limit, on cores that are 84% busy.** A promote took 2.8 tries, and pings were a fifth of the requests.
   Most of the calls that failed had been sent once or twice, so their callers waited out their time.
3. **A small node's promote costs as much CPU as in 0.8.0.** It takes 17 datagrams where 8 would do. In a wave's first 200 ms a loop waits for a core for 38% of the time, and a sync takes 18 ms.
   Leaders made the median and the attach cheap, and left the cost of waking many small nodes.
4. **Rejoining takes 12 s after the first vote.** The compilers have 31% of the cores in the first 10 s, and 14% in the next 20. Gossip has a fifth of the loops.

**A wrong guess:** we took a quarter of the fleet to stand for the whole, since bands cap a node's partners. There a zone's promotes had a p99 of 325 ms, with as many nodes to a core.
Here it was 2,988. This run had no earlier storm of a second rack to warm the nodes, a zone has 22 racks and not 6, and each verdict reaches four times as many nodes. We did not separate these causes.

## After the first cures

The limiter, the hedge, repair and the return have changed since, and each was measured on one machine or in the simulator. The question: do they hold at three nodes to a core, where nodes are small and cold?
A quarter of the fleet answers that, with the workload of [its first run](quarter-fleet.md#the-first-runs). It cannot show a gap that only the whole fleet has.

A model measured one run of bf8b62a2. Every history passed, every promote, attach and check was answered, and no cell was lost. [The reports](../experiments/fleet/results/63-after-cures.txt) have every phase.
**It shows no gain at this density, and several figures are worse.** One machine lost 65% of its cores to its host, where the first run's slowest lost 40%.

| 693 nodes on 63 machines | the first run of leaders | this run |
| --- | --- | --- |
| Two racks' promotes, p99 in ms | 187 and 214 | **336 and 296** |
| Of those that touched no slow machine | 122 | 245 and 113 |
| Datagrams for a promote, and with its attach | 12, and 28 to 31 | **15 to 19**, and 33 to 35 |
| A zone's promotes, p99 / longest | 325 / 605 | **624 / 1,170** |
| Its returning checks, p99 | 1,113 | 185 |
| Writes that fail 10 to 15 s after a zone's boot, and 15 to 20 | 4.4%, 0.2% | **15.9%, 7.2%** |
| Cells with no dead member are whole, and all cells | 38 s, 73 s | about 50 s, 77 s |
| Swaps for each dead seat | 2.0 | 1.2 |

The datagrams do not depend much on the hosts, and the full fleet had 17 before these cures. So that rise came earlier, most likely when callers began to leave slow anchors: a stand-in needs two phases, and a fifth of the requests are callers' tries and pings.
That change was only measured with one node a machine. We have not confirmed it as the cause, and it is the next thing to try at this density.
The return was held up by its slowest machines: the median had asked all partners at 16 s, and the last tenth from 36 s on. We cannot tell from one run how much of that is the hosts'.
