# Deaths in a row

## The problem

`CrowdingTest` kills five nodes of one zone 4 s apart, on cores where a message costs 2 ms. 642 of its 4,000 cells were lost, and [earlier tries](bugs/disks-die-faster-than-repair.md) had each changed one thing in vain.
On real processes, seven such deaths among 16 nodes on four full cores lost 6 of 11,400 volumes.

We charged each simulated message to its method, and logged each try of the lost cells. Clients and heartbeats took 35% of the cores. With the rest, repair made about 50 swaps a second, where the deaths called for 300.

## The causes

| cause | evidence | now |
| --- | --- | --- |
| Late peers passed for an outage or a cut | The second death was held until 10 s after it, and up to four nodes took themselves for cut off | The observer also pings its peers. One that answers, but cannot testify, is no sign of either |
| So did peers that had died earlier | On real processes a death was held for 5 s. In a simulation of that run, observers had drawn most of their six peers from the dead | A node that died alone is not drawn |
| Catalog moves, audits, news of shards, bar checks and the scrub took more CPU than the swaps | A node began them when *its own* swaps were done | They wait while any of the node's cells is being mended. Bar checks gather for longer when they are slow |
| Links rested in the middle of swaps, and the window fell to 4 | Every node was late, so backing off helped nobody. Promises expired during the rests | On a crowded loop, mending gets no rests, a full window, and groups of 128 |
| Cells that lacked one member took the cores from those that lacked two | They had other drivers | On a crowded loop they wait |
| A group of one cell kept 140 at risk waiting for 2.5 s | A group began only when the links were idle | It joins the next messages |
| The driver died next | Its cells waited for its diagnosis, since stand-ins slowed their clocks amid progress | For a cell with two dead members, [turns are short](#the-tail) |
| Votes and states were most of a swap's bytes | 96 and 93 bytes, or a whole shard | Members are told the changed seats, in 34 and 25 bytes |

A swap's two timers, for asking the spared members and for giving up a newcomer, were shorter than a phase on busy cores. Both now go by the link's own miss.

## What each change gains

A prototype with all of them lost no cell on four seeds. These are the cells that it lost with one taken out. It also left a node's messages to itself uncharged, which the final code does not need.

| taken out | lost |
| --- | --- |
| The catalog's moves wait | 663, 655, 642, 655 |
| No rests | 485, 76, 431, 414 |
| Cells that lack one member wait | 17, 37, 59, 114 |
| Bar checks gather | 58, 48, 14, 0 |
| A group joins the next messages | 21, 27, 0, 21 |
| Audits wait | 0, 0, 51, 20 |
| News of shards waits | 8, 16, 0, 30 |
| No timer for the spared members | 0, 11, 0, 35 |
| A full window | 0, 16, 22, 0 |
| Larger slices of the search | 0, 0, 0, 24 |

A variant that lost 5 cells on five seeds lost 116 without the quicker stand-in, and 66 without the brief steps. The mended detection alone saved no cell.

## The tail

One seed in eight still lost up to 14 cells. Their traces showed the same story: the driver died too, its stand-ins waited 2 to 4 s, and then several began and outbid each other for up to 3 s.
We tuned on 16 seeds with deaths 3.5 s apart, half of them with victims from any zone. The counts are noisy, so only large differences mean anything.

| variant | seeds that lost cells; cells |
| --- | --- |
| At first | 4; 19 |
| Cells that lack one member use the cores whenever those are idle | 10; 570 |
| Heartbeats are awaited for 3 answer times, not 8 | 7; 59 |
| Links do not keep in step | 8; 147 |
| A stand-in passes over a driver that has missed one of its batches | 4; 8 |
| Turns of 1 s alone | 11; 292 |
| The lower of two bidders gives way, with turns of 2 s | 4; 7 |
| **The same with turns of 1 s** | 1; 3 |

The last three also begin above the promises that earlier tries left, which saves a phase.
A scripted test then showed a cell with two dead members taking 7 s among nodes that were 200 ms apart, since each late answer earned its node a rest. Such a cell now allows none.

Fresh seeds then showed more causes:

| cause | now |
| --- | --- |
| A slower observer had met the next death, and its word put a dead node on hold again. That lost up to 48 cells on idle cores | A node that one observer found silent alone stays down, unless its rack or zone fails |
| A member that was behind could not vote in place of one that died | The vote of a cell with two dead members carries its state |
| A promote's leftover promise sent the swap to the driver, which took 2 s | It is outbid once |
| A batch that was only late shrank the next four | Not on crowded cores |
| The second stand-in began before it could hear of the first | Turns come after 1, 3 and 5 s |
| A cell asked the same slow newcomer again and again | A miss is remembered for 2 s |

These seeds were first run after the last change. The tail is thinner, but not gone.

| deaths apart; a message costs | seeds | cells lost, of 4,000 in each |
| --- | --- | --- |
| 4 s; 2 ms | 60 | 11, in four seeds. Before, on other seeds, 35 in six |
| 3 s; 1 ms | 30 | none |
| 2 s; 0.5 ms | 30 | none |

In those four a needed member was on a core so full that a phase took about a second. The first replies then expire and are asked for again. We left that rule alone, as safety rests on it.
On real processes, 7 deaths 4 s apart among 16 nodes on four cores lost none of 11,400 volumes, in one run at 2,000 operations a second.

## What failed

- **Few drivers.** If the first member in an order that all share drives, batches are full. But one loop then sets the pace, and its death stops everything: 6 to 461 cells were lost, against 20 to 75 at that stage.
- **No pace at all** for cells that lack one member lost 306 to 439. Queues passed a second, and the next death was found late.
- **A stand-in that pings the driver ahead**, or goes by its own missed batches, did no better than a plain clock.
- **Staying in the crowded mode for as long as mending went on.** It passed in simulation. On real processes one late moment then held all cells at six members for 23 s, on loops that were 1 ms late.
- We took the six volumes lost on real processes for the load's hot ones, whose swaps might never win a slot. A simulated writer ten times nearer than the driver starved no swap, and those lost in a second run were ordinary.

## Cost

While dead members are being replaced, drains, hand-overs and chores get only a turn every 1.6 s, after a wait of 20 s. The catalog and the roster lag by as much, and the members that stayed lead to the cell meanwhile.

## Since then

With [far drivers](far-drivers.md) and the fixes since 0.7.0, deaths 4 s apart lost one cell on seeds 1 to 60, on seed 37. All five victims had been its members. Its second swap began 5 s after that death was found, and two more members died before it was decided.

## A third look

Every lost cell that we traced had all seven members in the zone of the deaths, so it had no far driver. In most, the driver died next. The stand-in began 1 to 2 s later, and needed all four members that were left, on cores where a phase takes 0.3 to 1 s.
Repair's messages took a third of the cores, clients a fifth, and witnesses' ticks an eighth. [Two waits were mistakes](bugs/dying-cell-waits-for-rests.md), and are fixed.

[A patch](../experiments/repair/deaths-knobs.patch) has the other variants. The figures are seeds that lost cells, and the cells lost. Small differences are noise.

| variant | 2.8 s apart, 20 seeds | 3 s, 48 seeds | 3.3 s, 120 seeds |
| --- | --- | --- | --- |
| As before | 12; 278 | 15; 142 | 7; 31 |
| Cells that lack one member wait 1 s for those at risk, and not 3 | 18; 752 | | |
| They wait 6 s | 10; 116 | | |
| A cell counts as at risk with one dead member, if it lies wholly in a zone with two deaths | 20; 1,014 | | |
| The same if five members do | 20; 2,405 | | |
| Stand-ins do not slow down amid progress | 11; 499 | | |
| A link waits 0.4 s longer for a batch; 1 s longer | 12; 201 and 13; 216 | | |
| Late links are awaited half as long | 12; 335 | | |
| The two fixes, and a quorum of promises does not expire while offers are awaited | | | 3; 33 |
| The same, and links wait 0.5 s longer | | | 5; 7 |
| Much the same, with the wait of 6 s and replies that live for 2 s | | 15; 58 | 5; 8 |

We had expected to gain by mending the most exposed cells early, as the cores were idle for over a second between two deaths. Each such variant lost several times as many. We infer that a cell is then swapped twice, and that the load delays the finding of the next death.
No variant thinned the tail in seeds, so the rule on old replies stays as it is. Left to try is a driver outside the cell, such as its newcomer.
