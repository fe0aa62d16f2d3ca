# Repair on starved cores

## The problem

Two runs of `chaos` on overloaded cores [lost most of their cells](chaos-losses.md#whole-runs). Those were truly gone: 11,535 had three seats or fewer in one run, and 16,597 had none in the other.
A cell that has once lost its quorum cannot be refilled, and `chaos` goes on emptying a disk about every 20 s. Each of 15 nodes has nearly half of the cells, so one bad minute dooms most of them.

## The trigger

We played seconds 80 to 205 of `chaos --seed 90417 --nodes 15 --duration-ms 1800000`, in which nine disks are emptied or rolled back, and then 25 s with no fault.
Nodes and clients shared three cores with 15 shell loops, which began once the volumes existed. That lost 2,545 cells, of which 427 had three seats left. The others had too many doubted ones.

The injector was not to blame. Even with 45 loops, kills and starts came at most 1.1 s late. Only drains, which wait for the roster, came up to 14 s late.

## The causes

With 24 loops, a node's loop got 4 to 8% of a core, and nearly always wanted more. Its timers ran up to seconds late.

| what happened | the change |
| --- | --- |
| Gossip waited 0.6 s for an answer, a witness's asker and a heartbeat 0.8, and a refill 2. A later answer was dropped, and taught nobody anything. A rebooted node took 11 s to vote, and a running one passed for dead for 75 s | A party times every call, even one that has run out. Those waits grow with the median, by up to 9.6 s (`AnswerTimes`, `SlowAnswersTest`) |
| Gossip queued with swaps, behind all clients. Rejoining queued among clients, and could be refused with them | Both use the refills' queue (`DispatcherTest`) |
| One miss ended a partner's part in a round of refill. The next round surveyed afresh, after a pause that doubled whatever had been gained | A partner stays in the round while others answer. A round that gains 256 seats resets the pause |

No rule of counting changed, so the models are as they were. The last row has no test of its own, and the three were not run apart.

## What it gains

Each figure is one run on real processes, with `--trace-seats`, on three cores of a shared machine. The last two seeds had not been looked at. Each is cut to the 115 s of 15 minutes in which most disks go.

| seed; disks; busy loops | cells lost before, of 20,064 | after | with fewer round trips, and any answer as a sign of life |
| --- | --- | --- | --- |
| 90417; 9; 15 | 2,545 | 70, with heartbeats as before | |
| 90417; 9; 45 | 5,892 | 5,505, likewise | |
| 61207; 8; 18 | 6,910 and 6,061 | 1,856 | 2,828 |
| 33851; 7; 14 | 3,543 and 1,456 | 1,568 and 3,310 | 2,592, and 6,664 with longer rounds too |

**So the loss is smaller in two cases, the same in two, and ended in none.** Runs of one build differ more than twofold. A cell counts as lost if it has no quorum 25 s after the last fault,
and many of those still had four seats or more. `verify` passed the three histories that it was given.

## Three tests that turned

With the longer waits, three simulated tests failed on their one seed. We blamed the waits and took them out. That guess was wrong: on other seeds, each test failed about as often without them.

| test | seeds that fail with fixed waits | with the longer waits | with the fix too |
| --- | --- | --- | --- |
| `SlowMemberTest`: look-ups take under 1 s while three nodes stall | 10 of 30 | 9 of 30 | 0 of 30 |
| `LossyLinkTest`: a link is no longer named 12 s after it heals | 5 of 26 | 5 of 26 | 0 of 60 |
| `NeglectTest`: a slow, wiped rack is whole in 300 s | 2 of 6 (187 to 360 s) | 2 of 6 (206 to 349 s) | 1 of 6 (133 to 314 s) |

- **A fading stall passed for a queue.** Each calm reply halves what a caller remembers of a node's queue. At 248 ms, a stall of 5 s was no longer taken for one, and a look-up waited up to 750 ms before it asked another node. It now goes by the last queue that the node really reported.
- **A loss was dated by when it was known.** A ping that was sent twice and answered once counts as lost only after a further wait, of up to 10 s. It then stood as the newest of all. Now it keeps its place in the order of sending.
- **A busy node passed for silent,** though it was still answering earlier requests, so its seats were swapped away. A peer now takes any reply that tells of a queue as a sign of life. In one run that halved the rack's swaps, from 15,900 to 7,800. The mean time fell from 279 to 220 s, but one seed still misses.

## The pace that no repair can follow

A cell is lost if a fourth member's disk goes before the first has been refilled. So a start and a refill must fit into three gaps between lost disks, less the time in which cuts and reboots leave no quorum.
We estimate them at 1.5 s of one thread's CPU for 10,000 seats. At 4% of a core that is 38 s, so disks must go more than 13 s apart even if nothing else fails. With 45 loops the start alone took 10 to 14 s.
With 18, the two took 25 to 65 s, so the code is still some way from that bound.

A script works that out from a run's own cells and faults. It gives each seat back some seconds after its node's start, moves none, and leaves out cuts and reboots.

| cells that lose four disks, if a start and a refill take | up to 25 s | 30 s | 40 s | 60 s |
| --- | ---: | ---: | ---: | ---: |
| 90417 | 0 | 0 | 485 | 2,040 |
| 61207 | 0 | 367 | 655 | 2,354 |
| 33851 | 0 | 321 | 321 | 3,522 |

So the lost disks alone doom no cell. But a starting loop got 5 to 7% of a core, at which 1.5 s of CPU take 21 to 30 s. No order of work is safe at that share, once cuts and reboots take their part.

## A head start

We logged each request of a refill with its loop's `schedstat`. The wiped node's loop was waiting for a core for 80 to 90% of the time, and refills took 25 to 90 s.
Its partners' loops used 6 to 7% of a core each, whether or not repair was held, since clients alone filled them. So the right of way freed nothing, and what it might free the busy loops would share.

We had thought that a process cannot raise its priority. It can with `RLIMIT_NICE`, which a unit can grant, and refills and rejoins follow a start.
So a trial build ran a starting node's threads ten nice steps ahead, until its seats counted or for 30 s.
**That is not in the product.** In the measured build some thread stayed raised afterwards, as its test then showed.

Each figure is one run on three cores, **as root**, with all processes in one scheduling group. The machine's load was 60 to 150, and `verify` passed all.
We chose the seconds of the last two seeds afresh, so they differ from those above. Of 20,064 cells, and about 45,000 operations:

| seed; disks; busy loops | cells lost with the longer waits | with a thriftier refill | with the head start | operations that failed: before, and with the head start |
| --- | --- | --- | --- | --- |
| 90417; 9; 15 | 2,195 | 5,055 | 41 | 14,623 and 974 |
| 33851; 8; 14 | 1,373, and 652 and 510 under logs or a profiler | 496, and 1,337 under a profiler | 57 | 10,518 and 1,283 |
| 61207; 9; 18 | 1,024 | 1,178 | 1,348 | 6,166 and 20,244 |

**Two seeds lose a tenth as many cells or fewer. The third gains nothing, and its clients fare three times worse.** It has up to five nodes starting at once. We infer that they starve the partners whose answers they need.
Five steps, and none for the compiler or the gateway, were no cure there: 2,012 cells were lost, and 11,864 operations failed. Some tests shared the end of that run.
On the other seeds a node was mostly full 10 to 15 s after its start. All three seeds had been looked at, and no run lost none.

Our first three runs of it lost 3,995, 196 and 2,130 cells, and we nearly dropped it. Failed runs had left 12 or 17 more busy loops on their cores.

A nice value counts only within one control group or autogroup. Where systemd or Kubernetes gives each node a group of its own, the head start gains nothing. It was not run under either.
Its cost to the failovers of a node's neighbours was not measured apart.

## What failed, and what is left

- A thriftier refill, which was not kept, keeps its round through a cut, looks for stalled cells less often, and holds repair through a slow start. It lost no fewer cells, though clients fared better on two seeds.
- In a profile, a refilling loop spent about 20% on the refill, 24% on serving others and 9% on passes. Its partners spent 27% on passes, and 12% on planning swaps.
- A refill's first claims go to the cells that need its slowest partners, as those seem to have the least slack. One gained 1,000 seats in its first 20 s, and 4,800 in the next 10.
- A rejoining node gets each newer state from every partner.
- We guessed at a long queue in the socket. It held about 300 KB at most, which one or two turns read.
- [Fewer round trips](../experiments/repair/fewer-round-trips.patch) has a crowded loop ask and answer eight times as much, and holds swaps and passes for longer. Passes had taken 21% of the loops. It lost no fewer cells, and perhaps more.
- Longer waits for repair's own rounds changed nothing in `NeglectTest`'s slow rack.
- Why seed 33851 gains nothing was not traced. The runs "before" used a build from before [far drivers](deaths-in-a-row.md), as did those "after". Those of the last column had them.
- In a restarted node the compiler took as much CPU as the loop, and no one kind of work stood out in that loop. Nothing holds clients back for a single refill, or repair for a rejoin.

The head start is kept as [a patch](../experiments/repair/head-start-and-spread.patch), since it made one seed of three worse. That patch also moves a cell out of a rack majority right after an attach, which has been seen only in simulation.

## True losses

The figures above call a cell lost if it has no quorum 25 s after the last fault. [A script](../experiments/repair/starve.py) now ends the loops and the load with the faults, rests for 30 s, gives the vouch that `status` asks for, and reads every volume.
Each row is one run on three cores of a machine whose load was 50 to 125. The stretches are seconds 80 to 205 of seed 90417, 34 to 149 of 61207 and 91 to 206 of 33851.

| seed; busy loops | build | no quorum before the vouch | volumes that could not be read, of 20,000 | cells that a swap ended | operations that failed |
| --- | --- | ---: | ---: | ---: | ---: |
| 90417; 15 | at first | 251 | 69 | 0 | 109 of 39,590 |
| 33851; 14 | at first | 4 | 4 | 1 | 3 of 36,723 |
| 61207; 18 | at first | 1,688 | 765 | 319 | 13,374 of 37,106 |
| | the same, with timers | 695 | 29 | 0 | 13,225 |
| | [half-voted swaps are finished](bugs/stale-swap-ends-fills.md), with timers | 108 | 14 | 0 | 14,951 |
| | | 1,050 | 203 | 11 | 16,103 |
| | that, and ordinary requests are refused | 763 | 79 | 0 | 23,908 |
| | | 2,988 | 5,057 (1,063 lost) | 12 | 25,791 |
| 90417; 15 | 0.8.0, with the other fixes since | 32 | 10 | 0 | 170 |
| 33851; 14 | the same | 545 | 506 | 65 | 4,730 |
| 61207; 18 | the same | 778 | 5,455 (none lost) | 0 | 7,458 |

**Many cells without a quorum only waited for a vouch, but only one run of eleven lost none.** Runs of one build differ more than tenfold, so these few show neither a gain nor a loss. Seed 33851 fared far worse in its second run than in its first, which was not traced.
In two runs the nodes refused the final reads as overload, at 2,000 a second. The cells in brackets are those that the traces show as lost. The script now reads a quarter as fast.

**Refusing clients failed.** In [that build](../experiments/repair/refuse-clients-for-a-refill.patch), a crowded node that takes part in any refill refuses all new rounds but failovers, with a hint, and its passes run eight times slower. It saved no cells, and failed 60% more operations.
The timers, which charged each task's CPU to its kind, show why. Ordinary queries took 1 to 2% of the loops, so there was little to free.

| share of the loop's CPU, in the first run with timers | in the 25 s after a start | later |
| --- | ---: | ---: |
| Serving failovers | 13% | 8% |
| Reading packets, and handling replies | 14% | 9% |
| The refill, its own and others' | 16% | 6% |
| Passes and repair's other timers | 5% | 30% |
| Starting up | 11% | |

In one sample of 50 s, about 43 threads wanted the three cores: the 18 loops, 13 nodes' loops, 9 of their compilers and 3 of the clients. Even if the other nodes used nothing, a refill would get a sixth of a core.
Left to try are cheaper passes, and less compiling after a start.

## After the rules for stale swaps

These runs are of the same stretches, on three cores that other tests shared. The machine's load was 50 to 140. Lost cells are those that the traces show.

| seed; busy loops | build | cells lost, of 20,064 | of those, ended by a swap | operations that failed |
| --- | --- | ---: | ---: | ---: |
| 61207; 18 | b80064a0, with [the rules](fills-across-a-swap.md#the-rules-that-shipped) | 557 | 59 | 20,309 of 37,106 |
| 33851; 14 | the same | 738 | 5 | 9,045 of 36,723 |
| 90417; 15 | the same | 1,746 | 11 | 12,196 of 39,590 |
| | 0b0ec346, without them | 2,564 | 9 | 13,706 |

**These show no gain, and the aim of no loss is missed.** The last row is far worse than that seed's earlier runs, so we put the larger losses down to the shared cores. Nothing was changed in the passes, or in the order of claims.

We read the stories of three cells that a swap ended. Each had four to six seats left, two or three of them refilled, and the swap came 9 to 54 s after the last fault. The traces do not show votes, so we do not know whether the veto was overridden or never cast.

## After members ask before they vote

The same stretches, once each, with [the members' inquiry](fills-across-a-swap.md#the-rules-that-shipped). The machine's load was 80 to 100. No run of the earlier build was made beside them.

| seed; busy loops | cells lost, of 20,064 | of those, ended by a swap | operations that failed |
| --- | ---: | ---: | ---: |
| 61207; 18 | 177 | 0 | 5,048 of 36,777 |
| 33851; 14 | 0 | 0 | 3,839 of 36,486 |
| 90417; 15 | 3,832, of which about 1,230 had fewer than four seats | 8 | 16,621 of 39,590 |

Runs of one build differ tenfold, so this shows no gain either. In the last run a rebooted node, whose loop was still late, missed `status` and so got no vouch. We infer that the other 2,600 cells only waited for one.

We counted each restarted node's refills and its loop's turns in steps of 2 s, to look for a refill that waits while its core is free. **We found no loss that a timer explains, and changed nothing.**

- In 61207, three refills gained almost no seat for their first 8 to 10 s. Their loops then took a quarter to two thirds of their turns, and cuts took part of that time.
- In 90417, two nodes with idle loops gained no seat for 14 and 20 s. Cuts took about half of that time, and two of their partners were suspects that had not rejoined.
- Three nodes did miss a gap of 2.7 s between two cuts, and went on 2 to 4 s after the last. A refill's pause between rounds grows to 16 s, and nothing cuts it short when a partner is back. That is the likely cause, but the last disk had gone by then. Ending the pause early was not tried: each round costs every node a pass.
