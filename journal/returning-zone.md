# A zone that returns

## The problem

At 2,800 nodes a zone [did not recover](fleet-waves.md#the-power-cut-that-did-not-end) from a power cut. The same happened on 21 virtual machines, where live nodes were found silent every 2 to 4 s, and some were given up.
Profiles showed why they were late. Each loop had about a seventh of a slow core and ran cold code, so one of its turns took seconds. A machine was full at 1,400 datagrams a second each way.

Being late then made more work, in seven ways. The decision is to remove each, and to add no throttle.

## Seeing it

`ZoneReboot` starts a simulated zone machine by machine, three nodes to a core, and leaves one machine in 33 dead. `ZoneRebootFigures` prints its course, and can also charge each task a multiple of the time that it really takes.
With that, a profile of the simulation shows what nodes spend their cores on. Passes over the table took 35 to 55% at 700 and 300 nodes. At 2,800 nodes with few volumes, the judge's count of failures took 47%.

The full size was not simulated: founding 2,800 nodes alone took 268 s, and 5 simulated seconds of the return took over a minute.

## What lateness caused

| work | cause | now |
| --- | --- | --- |
| A verdict, a pass on every node, a round of catching up, and often a replacement | A heartbeat had 0.8 s, however slow the node was known to be | It has eight times the node's recent answer time, and 10 s after a reboot. The wait halves every 15 s |
| Nodes that were only late to start were replaced | A node that started after half of its zone found too few still silent to tell that there was an outage, and gave them up after 5 s | It holds those that it hears of at its start for the grace |
| A swap for each member that returned | A cell was renewed as soon as it had a quorum | It waits for held and suspect members while returns come thick, and through the grace if it has slack |
| A swap for each member that was slow | A slow node got its seat in a swap of its own, and a link gave up after 0.9 s | A renewal with slack waits for it, and links wait up to 0.8 s longer for each batch |
| Up to seven drivers of one swap | A member stepped in after 2 s without progress | It waits as long as its heartbeats would, if that is longer |
| Catching up was repeated, and swamped late starters | All partners were asked at once, with five sends each. Those that missed were probed three times a second by every node, for as long as they were slow | 32 at a time. A missed partner is probed once in 14 s at full size, and only a cell's new members are asked again |
| A pass every 1.4 s, and a count of all failures for each piece of news | Returns never let up | Amid returns a node takes a quarter as many views, and fewer if it is late. Most news waits for the judge's next tick |

A pass also looks each member up once, where it did so up to five times. The catalog is no longer asked about cells whose members are only held. The quorum rule is unchanged, and so are the partners that a rebooted node must ask before its seats are unwitnessed.

## The steps

These are single simulated runs, with no clients. The small one is `ZoneRebootTest`'s: 108 nodes, 9,000 volumes of which about 4,800 touch the zone, 1.5 ms for a message, and starts over 30 s. One machine in 12 stays dead, so the grace of 60 s sets its end.

| code | wrong verdicts | swaps | whole |
| --- | ---: | ---: | --- |
| As it was | 56 | 14,240 by 120 s | not by 120 s |
| Patient heartbeats, the window, and waiting amid returns and for slow members | 0 | 9,374 | 90 s |
| Cells with slack also wait through the grace, and stepping in waits | 0 | 7,889 | 95 s |
| **Links also wait a twelfth of the heartbeat's extra time** | 0 | 6,206 | by 100 s |
| The same with a third | 0 | 6,650 | by 100 s |

At 2.5 ms a message, heartbeats and ticks alone fill over half of each core. No version was whole by 120 s. The old code had 62 wrong verdicts, and the new had none by 100 s.

The larger one has 300 nodes, 50,000 volumes, 0.5 ms for a message, starts over 60 s, and code that runs six times slower than here, or 18 times while cold. Its middle rows rest between views as 2,800 nodes would.

| code | wrong verdicts | swaps |
| --- | ---: | ---: |
| As it was | 72 | 84,500 |
| Waiting amid returns, and holding a rebooted node that falls silent | 19 | 62,200 |
| Patient heartbeats in place of that hold | 0 | 56,400 |
| Renewals also wait for slow members | 0 | 47,500 |
| **Now** | 0 | 32,800 |

The first and last rows were whole after 105 and 100 s, but for 22 and 30 cells that had three dead members and wait for a vouch.

On 66 virtual machines, the second row of the first table did not collapse. Most writes committed 10 to 15 s after the boot, and all cells were whole after about 125 s, with 2.4 swaps for each. The later rows came from that run.
With 15 real nodes on 5 cores, `experiments/repair/reboot.py` now gave the first grant after 6.7 s, no wait over 1 s from 10.1 s, and all renewed by 20 s. That includes the work on the JVM's start.

## Not taken

| option | why not |
| --- | --- |
| A pass over only the cells of the nodes that changed | Amid returns that is a quarter of the rows, by our estimate, and each must be judged twice. An index by partner would have to follow every swap |
| Larger groups of swaps, for fuller datagrams | In a zone at a third of the size, groups that stand for 256 cells sent 17% fewer requests than those for 64. Those for 512 sent 3% fewer, and needed 44% more swaps |
| Holding a rebooted node that is found silent | The verdict itself costs passes, catching up and links that give up |
| Waiting 10 s after any return | One node's return then delayed cells with no slack, which `StarvationTest` forbids. Each return now adds 2 s, up to 10 |
| Counting a node that only others reached as late | A one-way cut looks the same, and members then stepped in too late for `RaceTest` |
| Stepping in later after any reboot | A rebooted node that is last in line then had not found its leftover after 40 s |

## Two figures of the full-size run

**90,120 cells could not commit** while 353 of the zone's 933 nodes were silent. `status` counts such a node as absent, and an unrenewed cell needs five. With that share absent, half of the zone's own unrenewed cells have fewer. So the count followed from the verdicts.

**53% of the first minute's writes failed.** About 54% of them went to cells that lie wholly in the zone, and five in six came after the cut. When the last ran out of time, a fifth of the zone was up, so hardly any of those cells had five members.
That accounts for 45 of the 53 points. We did not trace the rest.

## The price

- A node that dies just after its reboot is found in up to 12 s, and not in 2. A minute later the wait is back to normal.
- A cell with a member that stays away keeps its rebooted seats until that member is replaced, or for 70 s after the last return. It has one member less to spare meanwhile, and slower promotes.
- A cell with no slack waits for as long as its held members' neighbours keep returning.
- While a rack or zone returns, a partner that was silent at a node's start is asked for its votes up to 15 s after its return, and not 1 s. That matters only to a cell with two or more old disks, and [no promise](../docs/disks.md#limits) covers it.
  Members that reboot after the partner ask it at once, so the exposed quorum is one that could have answered without it before its return, in 0.4.0 too.
  Otherwise the partner is asked as soon as gossip says that it is fit. The test of that found an older gap: a partner that had been given up was never asked at all.
- A swap still costs about 18 requests in a large zone, nearly one for each step and member.

## At full size

We played the cut on one zone of 933 nodes and 319 one-core machines, with two small zones beside it and no clients, and then on the whole fleet under writes. Times are from the restart, and 3% of the zone's machines stayed dead.
`status` counts a node as silent if it misses 2 s. The reports are in `experiments/fleet/results`.

| | the zone, 9489b37 | the zone, 1a4c15d | the fleet, 1b2b042 | the fleet, 432c4e7 |
| --- | --- | --- | --- | --- |
| `up`: the median, and the slowest | 23 s, 123 s | 14 s, 85 s | 47 s, 123 s | 24 s, 164 s |
| live nodes that were silent | 385 at 140 s | 27 at 116 s, 16 at 156 s | about 323 at 240 s | 164 at 141 s, 19 at 219 s |
| cells without a quorum | not counted | 2,841 at 116 s, 1,355 at 156 s | 90,120 at 240 s | 66,402 at 141 s, 1,185 at 219 s |
| cells that were whole | not counted | 84% at 156 s | | 94% at 219 s, from 47% at the cut |

**The collapse is gone, and both targets are still missed.** We gave the machines back before the last cells were whole, so the end was not seen at either size.
With 5% of a zone's nodes dead or silent, about 0.4% of its cells lack the five members that they need, which is about what was left.

On the whole fleet the silent nodes rose again, from 254 at 60 s to 489 at 80 s, as renewal began. The lone zone had no such rise. The fleet's zone also had the writes, agents and a rollout just behind it, and 1,900 outside nodes to drive swaps at it.
Those have idle cores and go at their own pace, so we suspect that they swamp it. Pacing a swap by its slowest member's lateness is the next thing to try.

On the lone zone, passes over the table were still 23% of a loop, and the tunnel and kernel took a quarter of a machine. The resolver took 4% of a core, as it looked up every name in use each 10 s. It now does so only for a node that stops answering, which in a power cut is still most of them.
