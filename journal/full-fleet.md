# Healing and failovers on a large fleet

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

## The run

One run of 066906a2 had 498 machines, 1,400 nodes and 1,029,936 volumes. The storms' zone had two cores a machine, and the others one. The network was again a mesh of tunnels on those cores, and such machines differ in speed by a factor of 2.
The [report](../experiments/fleet/results/498-machines.txt) has the figures, with every tenth line of the census.

```sh
experiments/fleet/prepare kit hosts '--full --volumes 1000000 --servers 20000 --nodes 1400 --seed 52109' rollout waves+waves+cuts+deaths zone power
```

**No answer was wrong in 1,063,132 operations, and nearly every target for time was missed.** The verifier allowed clock errors of 23 to 45 ms. After the power cut 491 of the 50,000 volumes could not be read back, so their writes are unchecked.

| case | on 66 machines, two runs | on 498 | target |
| --- | --- | --- | --- |
| The rollout's plan | 3.3 s | 22 s, for 249 steps | |
| Its first six steps restart | all granted | All 30,000 promotes granted, p99 50 ms | met |
| `waves`, twice: the promotes' p99 | 75 to 307 ms | 144 and 145 ms, beside a ping's 47 and 52. All were granted | 40, or 1.5 pings: **missed** |
| `deaths`: the promotes' p99 | 34 and 50 ms | 144 ms, beside a ping's 57 | |
| The returning rack's longest check | 0.2 s | 3.3 and 2.0 s | 1 s: **missed** |
| `cuts`: writes with a majority in reach | all committed | 43 of 18,782 did not commit during their cut. All were in the mute rack's cut, with just four members in reach | all: **missed** |
| `zone`: promotes | all, within 1.5 s | 312 of 204,044 were not granted. The p99 was 3.6 s. 13,279 attaches failed or were unknown | all, in 10 s: **missed** |
| `power`: writes that failed or were unknown | 2 to 4% at 15 s after the start | 38% at 15 s, and 9% at 65 s, when the writes ended | none at 15 s: **missed** |
| `power`: sampled cells with no dead member that were whole | 9 of 9 at 30 s | 24 of 123 at 30 s, and 116 of 148 at 90 s | all at 30 s: **missed** |
| `power`: the last census | whole at about 80 s, but for 35 or 45 cells | At 294 s, 947 cells counted as having no quorum, and 110,666 as short of a member | |
| A command on every machine at once | none failed | On the healthy fleet none of 498 `read`s failed, and the slowest took 32 s. While the zone was healing, 405 of 498 `servers` succeeded | none fails: **missed** for the roster |

**We did not see the zone's healing end.** The run's steps were fixed beforehand, and the last wait ran out while 22 living nodes were too slow for the survey, which can explain the short cells. [Another page](half-fleet-causes.md) traces the misses. One machine was also taken from us during the last command.

## What we had wrong

- **We expected larger racks to end the stuck cells.** The first `explain` that we read had three absent members on three machines, beside four rebooted ones. [The small fleet's page](small-fleet.md#why-the-zones-return-failed) had put that at 0.19% of a zone's cells, which is hundreds here.
- **We blamed "ask four" for the p99 of `waves`,** because `deaths` was over twice as fast on 66 machines. Here they are equal, so members in the dead rack do not set it at this size.
- **We took 66 machines at the fleet's density for a fair stand-in.** The zone's return, the cuts and the returning rack's checks all got worse with the size alone, as they had under 0.5.0.
