# Healing and failovers on 999 machines

## The questions

[The run on 66 machines](small-fleet.md) missed three targets, and what was changed since has been timed only on one machine.
Under 0.5.0 the answers also changed with the size, at one density: a node of the full fleet has about a thousand partners in its zone, where one of the small fleet has sixty.
So these questions need 2,800 nodes and 2,000,000 volumes. At three nodes a machine that is nearly 1,000 machines, and [denser fleets](scale.md) measured mostly their own starvation.

| question | under 0.5.0 | on 66 machines | target |
| --- | --- | --- | --- |
| How long does a rollout take to plan, and are promotes granted while its first steps restart? | 48 s to plan | 3.3 s to plan | all granted |
| Do 1,000 commands that start at once all get the list of nodes? | 111 failed | none of 67 failed | none fails |
| What is the promotes' p99 in `waves`? | 60 to 81 ms | 75 and 81 ms | 40 ms, or 1.5 times a ping's p99 |
| How long do the returning rack's checks take? | up to 6.8 s | up to 0.2 s | all within 1 s |
| Does every write that reaches a majority commit in a cut? | 6 of 73,000 did not | all did | all do |
| Are a dead zone's 400,000 promotes granted? | never played | all 28,500, within 1.3 s | all, none over 10 s |
| How soon does a zone work after a power cut, with 3% of its machines dead and 1% wiped? | not whole at 220 s | whole at 82 s, but for 45 cells | writes in 15 s, and cells with no dead member whole in 30 s |

## What the method can show

- **The rollout is planned, but `tidepool rollout` does not drive it.** Its command must restart other machines, and these machines may not run commands on each other. So the plan's first six steps restart by the clock, 15 s apart, on the same release.
  That leaves the rollout's fence, its checks of slack, its canary and its stop at a bad release untested at this size.
- **A write in a cut is judged by two lists of members**, which the catalog gives just before and just after that cut. It must commit if it reaches a majority of either. Earlier runs used one list from before the whole play, and so could not explain their failures.
- **The census cannot tell which cells have a dead member.** So each machine of another zone runs `explain` for one volume, 30, 60 and 90 s after the start. That is a sample of about 330 cells, which can miss a fault in under 1% of them.
- **The power case writes for 100 s**, at the rate that it had for 60, and all machines start their nodes at 30 s. Before, the writes ended too soon after the start to show a slow return.
- **The pings flatter us.** At this size the network sets a link up anew after half a minute without traffic, and a share pings each machine only once in 50 s. A p99 that passes only by its ratio to a ping's needs that said beside it.

## Half the size

No more than 500 machines could be had, so the full size stays unanswered. The same questions go to 498 machines at the same density: 1,400 nodes and 1,000,000 volumes, of which a dead zone promotes 200,000.
That is seven and a half times the small fleet. It should show which figures grow with the size, and whether racks of seven or eight machines end the stuck cells that racks of two or three had.
