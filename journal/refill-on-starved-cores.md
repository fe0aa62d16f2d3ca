# Refill on starved cores

**Repair leaves a wiped node's seats to its refill, and a starting node runs ahead of other threads until its seats count.**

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

## What is still lost

**The aim was under 20 unread in each of nine runs. It is not met.** These are whole runs of `starve.py`, one each, on three cores.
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

The next step is to trace those closings. If a fill could end with its generation, a refill would not have to wait for one.

## Wrong guesses

- One node seemed to take 20 s to start, and we blamed a warm-up that silent seeds had triggered. Its rack had lost power in between.
- We first let no cell swap beside a refill. But a wiped node may be unable to reach all four members that are left, while a swap can go through a relay. Now only a cell with one lost disk is left to the refill alone.
- A partner hears a claim before the gossip of its node's new incarnation, so each wipe made all drivers try swaps that the node then refused. A fill now starts no swap by itself.
