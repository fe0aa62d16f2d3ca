# Refill on starved cores

**Repair leaves a wiped node's seats to its refill, which clears half-voted swaps by itself. A starting node and its partners run ahead of other threads until its seats count.**

## The problem

[Lives](lives.md) did not cure wipes on starved cores. `experiments/repair/starve.py` still left 118 to 901 of 20,000 volumes unread, where [the prototype](crews.md) left 0 to 13.
We suspected the two things that the prototype lacked: a fill for each cell, and the trial before a second fill. Neither was the cause.

## Where the time went

A model profiled all 15 nodes with async-profiler, and plotted each node's seats from `--trace-seats`. The stretch is that of seed 33851, on three cores beside 14 busy loops.

- **Every loop got about 6% of a core, and wanted more.** So about 50 threads were runnable. Linux shares alike, and a node's need counts for nothing.
- **Half of a partner's loop went to repair**: passes 20%, and planning and steps 25%. Most swaps took seats away from a node that was refilling them.
- **A start takes 0.65 s of CPU, and so 7 to 13 s.** A refill of 9,000 seats takes 1.5 to 2 s of cold code, and so 25 to 30 s. It had a third of its own loop.
- **The nodes are cut apart for much of the time.** To save the cells that four lost disks share, one node must start and refill within 11 s.

So tuning the refill could gain twofold at most, and the race needed fourfold.

[A quarter of the fleet](quarter-fleet.md) showed the second point too. A wiped node's first round got a tenth of its seats, as its zone was still booting. It then stopped saying that it was refilling, and 46,000 swaps took the rest.

## The changes

Each row is one run of that stretch, and has the changes of those above, except as noted. The machine's load was 67 to 84.
*Lost* is what `status` or the traces showed after 12 to 30 s of rest.

| change | lost, of 20,064 | operations that failed, of 36,723 | a start, s |
| --- | ---: | ---: | ---: |
| None, twice | 1,124 and 959 unread | 21,811 and 21,039 | 6 to 12 |
| No swap for a seat that is being refilled; rounds outlast cuts; no sorting or polling of cells | 1,635 unread | 23,192 | 8 to 13 |
| An experiment, not kept: all repair stops for 20 s after any refill | 579 | 15,608 | 6 to 13 |
| The head start | 355 | 22,835 | 2 to 5 |
| News of finished fills waits; a cell with three lost disks tries a swap too | 239 | 8,467 | 2 to 5 |
| Passes make way; larger pages; a refill goes on once a half-voted swap is closed | 72 | 1,933 | 1 to 5 |
| A refill keeps trying to close such a swap, and surveys again; a cell with two lost disks may swap | 0 unread | 69 | not timed |

Runs of one build have differed tenfold, so only the whole fall is sure. The second row gained nothing here. Its gain is on a fleet, where cores are not the limit.

**The head start** gives a starting node's threads a nice value of -10, until its seats count or for 30 s. It had been [tried and dropped](starved-cores.md#a-head-start), as the starting nodes starved their partners.
That happened again: the partners took 1 to 3 s for each request. The next two rows cure it, by giving them less to do in fewer requests.

It needs root, or the `LimitNICE` that the systemd unit grants, and counts only within one scheduling group. **Every run here was as root.** Without it, expect the first rows.

## What was still lost

**The aim was under 20 unread in each of nine runs. That build missed it.** These are whole runs of `starve.py`, one each, on three cores.
The first three stretches guided the work, and ran on builds just before the last. The others were new, and ran on the last.

| seed | stretch, s | load | volumes unread, of 20,000 | operations that failed |
| --- | --- | ---: | ---: | ---: |
| 33851 | 91 to 206 | 67 | 0 | 69 of 36,723 |
| 61207 | 34 to 149 | 108 | 1 | 6,942 of 37,106 |
| 90417 | 80 to 205 | 165 | 2 | 1,928 of 39,590 |
| 48119 | 126 to 241 | 100 | **666** | 10,030 of 37,027 |
| 72643 | 216 to 331 | 64 | 0 | 1 of 36,941 |
| 15887 | 0 to 115 | 62 | 0 | 690 of 36,625 |

The new stretches were not run on an older build. One lost cell of seed 48119 was traced. It had five proven members for 35 s, yet its two wiped nodes never refilled it, and a swap then ended it.
We infer that a half-voted swap, whose newcomer was wiped too, held up the refills. Why they did not close it is unknown: `RefillTest` tells that story, and passes.

## The stragglers

A model ran seed 48119 again, and lost 157. Each refill took nine tenths of its seats in seconds, and left the last 200 to 400 for a minute. Nearly all lost cells were among those.
It then had each refill log, every 2 s, what its open cells were waiting for.

| what held them up | the change |
| --- | --- |
| A cut amid moves leaves hundreds of swaps half voted. A refill closed each with seven installs and a write of its own, among the clients' requests, which waited 5 to 9 s. Repair gave up when the refilling node refused its offer | The refill runs both phases itself, in batches, in its own lane. It goes round the swap if it can |
| After a closing it had to survey all partners again, and did that once a round | It reads the new state's members at once |
| A member that had missed a swap listed the old generation, so neither had four. One was 50 s behind | The refill hands the state over |
| Five members were left, two of them rebooted. Those took 7 s to catch up in all their cells, and the next wipe came first | A rejoin asks first about cells that lack two members, and takes its partners in turn. A rowless answer counts as an answer. The refill asks doubted members again every 0.25 s |
| A partner's loop had 3 to 5% of a core beside the raised nodes, and each round trip took a second | It runs at a nice value of -5 for 2 s after such a request, if it lacks a core |
| One old disk refilled 150 seats a second, until its head start had ended. We infer that the raise of its loop was undone, which the JVM and a wave's precedence can both do | Each look raises such a thread again |

Each row below is one run of seed 48119, and has the changes of those above. Runs of one build differ, so no single step's gain is sure.

| build | load | unread, of 20,000 | operations that failed, of 37,027 |
| --- | ---: | ---: | ---: |
| Before | 100 | 157 | 8,469 |
| Closings in bulk, and hand-overs | 88 | 130 | 4,508 |
| Partners at -10, and the refill asks again | 86 | 11 | 7,922 |
| Partners at -5, beside a job that used all cores | 95 | 50 | 7,136 |
| Weak cells first, beside that job | 117 | 63 | 10,397 |
| The same, without that job | 82 | 8 | 5,415 |

Seed 61207 lost 5 before, 96 on that last build through the undone raise, and none after its cure.

| option that lost | why |
| --- | --- |
| A fill that ends with its generation, so that no refill waits for a swap | Not built. The cell stays bound to the swap, and the swap then ends that fill |
| Partners as far ahead as the starting node | A start took 8 s, and not 3. Nodes were taken for dead, and there were 42,000 swaps where the other runs had 11,000 to 24,000 |
| Asking doubted members again every 0.25 s in any cluster | Among 108 simulated nodes it swamped the wiped machine, and doubled the swaps. The pause now grows with the partners |
| Repair's own links for the closings | They rest slow nodes, and go by a view that a starting node lacks |

## What is still lost

**The aim is still missed, on seed 48119.** Each row is one whole run on three cores. The builds differed slightly, and the last two rows ran on the final one. The new seeds each had their 115 s with the most lost disks.

| seed | stretch, s | busy loops | load | volumes unread, of 20,000 | operations that failed |
| --- | --- | ---: | ---: | ---: | ---: |
| 27391, new | 66 to 181 | 15 | 184 | 0 | 5,190 of 36,793 |
| 61207 | 34 to 149 | 18 | 59 | 0 | 9,557 of 37,106 |
| 48119 | 126 to 241 | 15 | 135 | **258** | 536 of 37,027 |
| 80557, new | 294 to 409 | 15 | 269 | 0 | 2,195 of 36,886 |
| 48119 | 126 to 241 | 15 | 82 | **979** | 2,818 of 37,027 |
| 64013, new | 283 to 398 | 15 | 195 | 0 | 768 of 36,843 |

Both runs of 48119 shared the machine's memory and disk with a cluster of 20,000,000 volumes on other cores. In the second, starts took 6 to 12 s, and not 3, and one node was wiped before it had come up from a power cut.
We infer that the other cluster caused this. **It is not proven, and that seed was not run again on a quiet machine.** The new seeds did not run on an older build, and seeds 33851, 90417, 72643 and 15887 did not run on these.
Raised partners also lengthen a start, from about 2.8 s to 3.4.

The run that lost 258 kept the compiler four steps behind the loop, which [helps a start on full cores](quick-start.md#the-compiler). That was taken back unmeasured: beside other programs, a raised compiler takes its CPU from them.

What is left in seed 48119 is a race that the cells enter with five seats. A newcomer is wiped during its move, and a cut follows. The cell then has a quorum for 3.5 s, in which a closing and a refill take seven round trips.
Its next chance lasts about 7 s, and needs two rebooted members to catch up. Whatever delays a start by 2 s loses both.

- A node that starts behind a cut asks for the roster at growing pauses, and so can lose a second after the cut.
- A survey does not list the swaps in which the wiped node is only a newcomer, so nobody hurries to finish those.
- A rejoin that meets a half-voted swap holds only until that swap, which can leave four seats with one in doubt.
- Moves that nothing needs go on at hundreds a second on starved cores, and each is exposed for a second or two.
- `tidepool losses` still takes a refilled seat for void while it is a generation behind, which is wrong in anchored cells. It also misses the moment at which one seat stops being a suspect.

## Wrong guesses

- One node seemed to take 20 s to start, and we blamed a warm-up that silent seeds had triggered. Its rack had lost power in between.
- We first let no cell swap beside a refill. But a wiped node may be unable to reach all four members that are left, while a swap can go through a relay. Now only a cell with one lost disk is left to the refill alone.
- A partner hears a claim before the gossip of its node's new incarnation, so each wipe made all drivers try swaps that the node then refused. A fill now starts no swap by itself.
