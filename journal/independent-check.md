# The independent check

A model that had written none of the code listed the promises, broke real clusters under load, and compared what clients
sent and got back with each promise. It also wrote this page, and the fixes below.

## What ran

- 88 replays with 956,945 operations: 35 named workloads with new seeds, and 25 written by script from the format alone.
  Those had 7 nodes on one machine, zones without nodes, odd names, long values, stale and future epochs, servers that
  each see just 4 members, every member moved and every former host dead, and both copies duelling through cuts and reboots.
- `verify` passed every history. So did a second checker of about 40 lines, a plain search for a linearization, apart from one
  volume on which it ran out of budget. Both rejected a history in which one read had been made stale.
- The [kernel suite](../docs/testing.md#checks-from-outside), written for this check: 58 s, and 95 s on two shared cores.
- An operator's session on 27,096 cells: a full tmpfs, overwritten log bytes, `repair stop`, a power cut with one node
  missing, `vouch`, a new node, `drain` and `undrain`.

Clusters had 7 to 18 nodes, without the optimizing compiler, and the generator mostly had one thread. The 32-core machine
was shared, at a load of 15 to 105, and the code changed during the half hour. Each figure is one run, and none is a benchmark.

## Results

**No wrong answer and no lost write was found.**

| Case | Result |
| --- | --- |
| A node dies | About 5,200 seats whole 3.8 s after the kill; a machine of two nodes, 4.8 s. Every operation was answered, as with a paused node or crawling disks. **Under 400 promotes a second it took 14.8 s** |
| A second dies halfway | Whole 6.8 s after the first kill, all answered |
| A rack or zone is silent | No swap for a zone, or a rack of 3 nodes. A rack of 2 is repaired at once, and refilled later: 9,037 swaps for 6,064 cells |
| Stale discovery | 46,520 operations with 34,244 redirects, all answered; promote p99 9 ms. That is far short of a million clients |
| Messy cuts | All answered. With servers that each see 4 members, and members that see nobody, promote p99 19 ms. Racing copies: one winner, p99 12 ms |
| Discovery down | Not isolated here. With a zone dead and every cache emptied, or discovery frozen, all were answered |
| Overload | At 5,000 a second, a hot volume or client left promote p99 at 16 and 39 ms. At 40,000 the generator gave out before the nodes did, so their goodput was not measured |
| Old, empty, damaged disks | With 3 of 7 rolled back and the only other holder cut off, reads waited for the heal and then saw the write. In `old-disks` and `empty-disks`, 4% of operations went unanswered, all while 6 of 12 nodes were away or void |
| Disk full | Writes stopped, the log named the file and the cause, and they ended once there was room |
| Power cut | Nothing lost. Renewal ended about 4 s after the restart, and a storm then had a promote p99 of 30 ms. **When the rack died before renewal, promotes waited up to 7.8 s, for its return.** With a node missing, `status` named it, and the `vouch` command freed the cells |
| Lost replies | All answered, none applied twice |

## What it found, and fixed

**A repair storm after a power cut.** In 3 of 13 runs the cells were not whole for as long as the run lasted: one did
15,810 swaps for 4,064 cells in 9 s. The first guesses, a roster that had not been saved and nodes that took themselves for cut
off, were wrong. Logging each node's beliefs showed that one node's new incarnation was unknown to all the others. It had
entered it before gossip had started, so it was never pushed. Peers would have pulled it, but only while their roster was quiet,
and their endless renewals of that node's seats kept moving the catalog's shards, which kept the roster busy. A start now
pushes, and a burst that lasts over a second no longer stops pulls. `MendingTest` has a case for each half, and both failed
before. Eight further power cuts each renewed every cell exactly once.

**Operations recorded as failed with 9 s left.** After a cold restart the client's brake refused 25 operations of a
light load, with a hint, and the replay did not ask again. It now does, for up to 16 operations of a server at once; the
same workload then had none unanswered. Retrying all of them was not tried, since a flood would then outlast its end by 10 s.

**Promotes stuck in the generator.** With its thread saturated by other servers' flood, 126 of 180 promotes went
unanswered. They now overtake that backlog: all were granted, with a p99 of 289 ms.

## Left open

- Repair waits out a surge of failovers for up to 12 s, also in cells with no slack. That buys the storm's speed with the
  10 s aim for a dead node.
- In a zone of 12 nodes, the fourth death in 9 s was taken for an outage and held, though the first three had been
  repaired. No cell lost its majority.
- After chaos the census stayed 3 short of 4,064 cells for 14 s, until the run ended. Probably the member that counts each
  had missed a swap; the second check confirmed that.
- The first run of the stale-discovery case above, with one generator thread and a busier machine, had a promote p99 of
  6.5 s. The second had two threads. The cause was not isolated further.

# The second check

Another model that had written none of the code repeated the check on the last version. The machine was shared, at a load
of 10 to 380, and each figure is one run. **No wrong answer was found. The 30-minute soak lost most of its cells.**

## At commit `f800141`

| Run | Operations | Unanswered | Result; `verify` passed each |
| --- | --- | --- | --- |
| `interop/faults 120 83118` | 39,868 | 10 `forgotten` | 26 faults. 3,453 keyed writes were retried, and all 2,043 answered repeats got the first answer |
| `chaos`, 2 minutes | 46,500 | 0 | Promote p99 2.7 s. The census ended 1 over |
| `old-disks` | 11,688 | 1,025 | No promote among them. The census ended 46 over |
| `power-loss` | 8,980 | 368 | **128 of 600 promotes unanswered.** The rack died with a fifth of the 20,064 cells renewed, and half waited for its return |
| `racing-copies` | 7,671 | 0 | One winner in each of 600 races; p99 10 ms |
| `node-death`, 400 promotes a second | 15,249 | 0 | 4,957 seats whole 3.8 s after the kill, down from 14.8 s; promote p99 110 ms |

The seeds were 83117 to 83122, and the load about 40. [`interop/faults`](../docs/testing.md#checks-from-outside) was written for this
check. When it was made to change the key at each retry, both its own checks and `verify` failed, as they should.
The [simulator](simulator.md) caught all 27 planted bugs, and passed 100,000 cell and 1,000 fleet seeds.

## The soaks, at `75ed71a`

**Chaos for 30 minutes** (seed 90417, 15 nodes, 20,000 volumes) wiped a disk 51 times, rolled one back 28 times and cut a
rack's power 44 times, with no operator. `verify` passed, but 79% of 591,739 operations went unanswered, and 916 of
20,064 cells were whole at the end. The rest never came back.

- The first 79 cells stuck at about 180 s. Within 26 s two disks had been wiped, one rolled back and a rack rebooted, while
  cuts kept repair from finishing in between.
- From 220 s other work drove the machine's load to 300. Repair fell far behind the wipes, and most cells lost their majority
  in the next 4 minutes. Later wipes took what was left of them.
- The first 345 s were played again at `f800141`, at a load of 24 to 46. All 109,801 operations were answered, no cell stayed
  stuck, and the census ended 1 short. Both the load and the code differed, and the full 30 minutes were not repeated.

That is beyond the promise of any minority, and the cells refused rather than guessed. But the workload does not wait
for repair, so a long run measures that race, and this one says little about growth: nodes stayed under 185 MiB of memory and 40 MiB
of disk, and none lived 9 minutes.

**So a second soak left out kills and power cuts** (seed 55102, 12 nodes, 19 minutes, 1.5 million swaps). `verify` passed.
1.4% of 380,564 operations went unanswered, all within two minutes in which the load reached 380.

| Minutes | 0-3 | 3-6 | 6-9 | 9-12 | 12-15 | 15-18 | 18-19 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Resident memory, median and most, MiB | 145, 189 | 164, 200 | 171, 200 | 187, 208 | 194, 214 | 204, 232 | 212, 232 |
| Disk, median and most, MiB | 10, 24 | 17, 34 | 23, 43 | 29, 56 | 33, 59 | 37, 67 | 40, 76 |

**Neither had levelled off.** Each swap leaves a receipt, and a cell keeps 64, which by arithmetic accounts for the disk and
would end the growth about there, at 74 swaps a cell. The run was too short to show it.

## What it found, and fixed

**A member that missed a swap was never told.** After 40 s of chaos the census stayed 6 short for 55 s, and was right as soon
as every volume had been written to. New seats were handed out once, and a member behind a partial cut saw nothing wrong with
its old ones. The driver now hands them over again every 10 s. `MovingTest` has the case, which failed before, and four
such runs then ended exact. Three of the runs above did not, while cells were still being moved, and were not followed
further.

**Two tests had grown weaker.** The simulator counted every announcement as a second decision, and `BudgetTest` no longer
tried a storm short of a surge. Both are mended.

# The third check, for 0.2.0

A third model, which wrote no product code, repeated the check while 0.2.0 was being finished. Each soak had 8 cores of the
shared 32-core machine, and the other runs 6 or 8. Each figure is one run. `768a703` is the last change to the product; `820cf0e`
and `b67c4fc` differ from it only in how long a storm may hold back repair. **No wrong answer and no lost write was found.**

## The soak

Seed 90417 is the one that lost most of its cells above. Its workload, limits and timing were never changed.

| Commit | Seed | Operations | Unanswered | Of 20,064 cells, without a quorum at the end | Machine's load |
| --- | --- | --- | --- | --- | --- |
| `aee7104` (0.1.0) | 90417 | 591,739 | 7,497 | 1,534 | |
| `628a9de` | 90417 | | | 56 by minute 12 | |
| `78c1847` | 90417 | 591,739 | 4 | 2 | 50 to 418 |
| `21aefc3` | 27183 | 591,654 | 255 | 27 | 36 to 408 |
| `820cf0e` | 90417 | 591,739 | 2 | 4 | 36 to 107 |
| `820cf0e` | 58269, new | 591,573 | 0 | 0 | 39 to 83 |
| **`768a703`** | 90417 | 591,739 | 2 | 0 | 23 to 81 |

`verify` passed each finished run. The first two rows are from notes, as their records were lost. In 0.1.0, memory and disk
levelled off from minute 15: a median of 185 MiB resident (most 229), 29 of heap (49), and 40 to 45 on disk (98).

**At `78c1847`** the two cells stuck at about 1,750 s. Within 24 s disks had been wiped four times and a rack had lost power,
and for 11 of those seconds nodes were cut off from each other. That led to a real fault in [repair](repair.md), which
stalled behind a partial cut. One unanswered read was of such a cell. Two writes came from servers that were cut off for 7 of
their 10 s, and were not answered in the other 3 s either, while a member was paused. The promote fell in a minute in which
another build and test shared the cores. One node also missed a restart and stayed dead for 3.5 minutes, because another test
cluster had taken its port; later soaks had a network namespace of their own.

**At `21aefc3`**, with a new seed, every unanswered operation was for a stuck cell, and none was a promote. 24 cells stuck
at 88 s: two racks had lost power and a disk was rolled back within 16 s, under cuts that left about 1 s for renewal. 3 more
stuck at 1,337 s, after three power cuts and a wipe in 16 s. For the 24, `status` at once gave the `vouch` command that would
have freed them. A waiting cell is not repaired, so with no operator later wipes had taken their majorities within 4 minutes.

**At `820cf0e`**, seed 90417 again got through 29 minutes, and again lost cells in the same 24 s: 4 this time. They waited
for `vouch`, and a later lost disk took their majority. One unanswered write was for such a cell; the other, an `attach` due at 1,757 s, was for one that
recovered. The repair fix had made two replayed excerpts of that stretch end whole, but not the full run. Memory and disk were level:

| From minute | 0 | 5 | 10 | 15 | 20 | 25 |
| --- | --- | --- | --- | --- | --- | --- |
| Resident, median and most, MiB | 149, 172 | 152, 181 | 151, 174 | 152, 183 | 151, 183 | 151, 174 |
| Live heap | 14, 16 | 15, 19 | 15, 18 | 15, 18 | 15, 18 | 15, 18 |
| Disk | 9, 21 | 12, 26 | 14, 28 | 14, 31 | 14, 32 | 12, 35 |

Nodes are killed every few minutes and disks wiped, so this says little about a slow leak. The promotes' p99 was 3.2 s: that
counts servers that were themselves cut off, for up to 8 s.

**At `768a703`** the same seed ended with every cell whole, and with memory and disk as above. Two reads of one volume went unanswered
at about 1,305 s; the cause was not isolated. That commit did not aim at the stretch that lost cells, and the machine was quieter
during it, so take that stretch as a race that repair sometimes wins.

## Through HTTP, gRPC and the Java client

No run under faults had ever sent a transaction, a `create` or a `delete`, and a wrong "no such volume" would only have been
retried. The [callers](../docs/testing.md#checks-from-outside) now do all of these, and judge them.
When they were made to leave out one key of 2% of their transactions, the judge failed the run, as it should.

| Commit | Run | Operations | Result; no judge found a wrong answer |
| --- | --- | --- | --- |
| `49b5d74` | `upgrade rolling`, seed 61011 | 29,558 | All on the six lasting volumes answered; 3,000 volumes of 0.1.0 read back |
| `49b5d74` | `upgrade cold`, 61012 | 1,809 | The same |
| `49b5d74` | `faults 60 61013` | 8,465 | All on the six answered |
| `49b5d74` | `chaos 180 61014` | 66,224, and the replay's 66,995 | 10 `unknown` on the six. **456 cells ended without a quorum, and 613 of the replay's operations went unanswered** |
| `b67c4fc` | `upgrade rolling`, 72021 | 46,759 | All on the six answered; 3,000 volumes of 0.1.0 read back |
| `b67c4fc` | `upgrade cold`, 72022 | 2,760 | The same |
| `b67c4fc` | `faults 120 72023` | 20,408 | 18 faults; 3 `unknown` on the six |
| `b67c4fc` | `chaos 180 72024` | 34,229, and 66,822 | **Failed, by a fault of the check**: the callers' clock began after their set-up, so their last 60 operations came after the replay had stopped its nodes |
| `b67c4fc` | The same, timed from the replay's start | 49,037, and 66,822 | 4 `unknown` on the six; the replay's all answered |
| `768a703` | `upgrade rolling`, 83031; `cold`, 83032 | 31,814; 3,235 | All on the six answered; 3,000 volumes of 0.1.0 read back in each |
| `768a703` | `faults 120 83033` | 16,487 | 4 `unknown` on the six |
| `768a703` | `chaos 180 83034` | 45,638, and 67,042 | 9 `unknown` on the six. 5 of the replay's unanswered, and 1 cell without a quorum |
| `768a703` | `chaos 180 61014`, on 6 cores instead of 8 | 36,395, and 66,995 | 6 `unknown` on the six. **1,034 cells without a quorum, and 1,652 of the replay's unanswered** |

Seed 61014 rolls back one disk and cuts the power of two racks within 6.5 s, and rolls back another disk 6 s earlier.
Repair cannot make up for five nodes in that time, and the cells refused rather than guessed.

## Lost cells in `status`

0.1.0 stopped counting a cell when its last seat was wiped, so the worst loss looked like health. After the
[fix](status.md), all 7 disks of one zone of 21 nodes were wiped. Within 3 s of their restart `status` and `what-if` counted exactly the 500
lost volumes of 1,000, and exited with 5. The names could not be created again, and `recover volumes` brought them back.
In the soak of seed 27183 `status` counted all 27 lost cells, but the replay's `run.health.csv` only the 3 that still had a seat.

## Tests changed since 0.1.0

Every change to an existing test was read. No check of safety was weakened. These moved:

| Test | Change | Judgement |
| --- | --- | --- |
| `StarvationTest`, `CrowdingTest` | Yes. Both now bound clients' waits, and the rebooted zone has a bound again |
| `RecoveryTest`'s removed nodes, the upgrade's last wait | Each accepts one more outcome, which it names exactly |
| `DispatcherTest` | A node sheds half of new requests at a delay of 1.5 s, not 225 ms | As exact as before, about a looser limit. [Clients refuse sooner](overload.md) |
| `BudgetTest` | Rewritten for the new rates. A refusal now halves the window, not the rate | As exact, with more cases |
| `AccessTest` | No longer tries a foreign `Origin`, `Host` or proxy on the open loopback port | That port now needs a token, which is tested and stricter |
| `RosterTest` | Adds a server instead of removing one | Removal had no caller, and is gone |
| Workload `stale-crowd` | After a failure it killed 3 drained nodes instead of a quarter, and no rack forgot its locations | The first is right, as 4 deaths can take a majority. The second made it easier, and was put back |

# The fourth check, for 0.3.0

A fourth model, which wrote no product code, repeated the check. Most runs had 8 cores of the shared 32-core machine and each a network
namespace of its own, but all shared the one disk. Each figure is one run, at `b4fa15b` unless it says otherwise.
**No wrong answer was found. One runbook left volumes that no client could find, which was then fixed. The last soak lost 1,736 of 20,064 cells.**

## Retiring a zone lost the way to its volumes

The runbook says `drain`, `remove`, `down`. With a zone's nodes and no fault at all, that left volumes which could not be read, and which
`status` called lost. Their seats were whole, but the catalog named only removed nodes. `drain` had returned while the moves were
still gathering, which [now takes 16 s](many-drivers.md#the-catalog-was-written-once-for-each-move). Neither `recover` command
cured it, or did harm. No workload had shown it, since none removes a node, and a replay's catalog is small and so gathers for 1 s.

| Of 10,000 volumes, with 4,096 shards | Not found |
| --- | --- |
| 8 of 24 nodes, idle, two runs | **144, 143** |
| The same on 0.2.0 | 14 |
| The same with a minute before `remove` | 0 |
| 16 of 48 nodes under load: `experiments/repair/retire.py`, seed 47040 | **223**, and 269 of 16,958 operations unanswered |

## The soak

| Commit | Seed | Operations | Unanswered | Of 20,064 cells, without a quorum at the end |
| --- | --- | --- | --- | --- |
| `1d6927f`, with simulations on the same cores; from notes | 90417 | 591,739 | **464** | **30** |
| `b4fa15b` | 46411, new | 591,610 | 2 | **1** |
| `b4fa15b` | 90417 | 591,739 | **781** | 0 |
| `8f9191b` | 90417 | 591,739 | 1 | 0 |
| **`4f7994b`** | 73019, new | 591,642 | **15,476, with 1,598 promotes** | **1,736** |

`verify` passed each. In the last four, memory levelled off at a median of about 155 MiB resident, and no node's disk passed 37 MiB.

- **Seed 46411.** At 1,073 s, one disk had been wiped and two racks had lost power within 7 s, under cuts. One cell was left waiting, and
  its last seat was gone by 1,408 s. Both unanswered operations came later, and were for one volume, which held an acknowledged write.
- **Seed 90417.** All 781 fell between 1,210 and 1,257 s, when all 15 nodes found their disks crawling. So did all 12 of a separate
  `flood` cluster, at the same time, so the machine's disk had stalled. Whether that flood or other work stalled it is not known.
- **Seed 73019.** About 46 cells stuck near 300 s, 160 near 1,040 s and 1,400 near 1,165 s. In that last stretch two racks lost power, a disk was wiped and
  another rolled back: 6 of 15 nodes in 13 s. By the end, later wipes had left all but 12 of them with no seat that the census counts. That minute was cut out
  and played on new clusters, twice for each version, side by side. It left 1,737 and 534 cells without a quorum on 0.2.0, and 84 and 144 on `4f7994b`.
  So 0.2.0 loses that race too. The whole seed was not run on it.

## Over 32 nodes

Repair's pauses act only here. 48 nodes had 34,400 volumes, so 5,000 seats each, and 6 JVMs shared a core. The seeds were 47001 to 47044, and
`verify` passed each run. The rows without a workload's name had `drain`'s load, with faults put in by script.

| Case | Cells whole again | Unanswered | 0.2.0, on the same files |
| --- | --- | --- | --- |
| `node-death` | 8.3 s after the kill | 0 | |
| `second-death` | 9.3 s after the first | 0 | |
| `second-death`, 96 nodes | **19.8 s, against an aim of 15** | 0 | 20.3 s |
| `machine-death`, two nodes | **11.3 s, against 10.5** | 0 | |
| Two racks are drained under 2,000 operations a second, and a node dies | 13.8 s after the kill | 0 | |
| A zone loses power for 5 s, two runs | 41 and 43 s after the restart | 135 and 187 of 16,733, none due over 7 s after the restart | 49 s; 162 |
| The same, and another zone's node dies 6 s after the restart | **298 were left waiting for it** | **221** of 16,804 | 342; 514 |
| All nodes lose power | 48 s after the restart | 711 of 19,050, while the JVMs started | |
| `power-loss`, whose storm begins 5 s after the restart | **Under half when it ended**, 25 s after the restart | **1,155 of 9,776, with 387 of 1,032 promotes** | 28%; 1,512, with 454 |
| `zone-death`, `storm-attach`, `one-sided-cut`, `stale-crowd`, 2 minutes of `chaos` | By the end | 0 | |

Twenty minutes of `chaos` on 42 nodes and 12 cores (seed 47050, 30,064 cells) verified too, but **left 183 of 473,144 operations unanswered, 24 of them
promotes. 65 cells ended without a quorum, and the census missed 11 more**. The first stuck at about 208 s, after two disks were rolled back and a
rack of 4 nodes rebooted within 35 s, under cuts. It was not run on 0.2.0.

After the zone's reboot, the cells that need all seven members did not finish first. About 1,200 of them took the last 18 s.

## Shorter runs

Twenty named workloads on 12 nodes, with seeds 47101 to 47130, all verified. Sixteen had every operation answered. The others:

| Workload | Unanswered |
| --- | --- |
| `old-disks`; `empty-disks` | 1,033; 727 of about 11,650, sent while six nodes were away. No promote among them |
| `power-loss` | **296 of 9,104, with 93 of 600 promotes**, as its rack died before renewal had ended |
| `flood` | **17 of 66,099, with 5 promotes**, and writes took 4 s, in the disk's stall above. Played again to find the cause: none, and a promote p99 of 6 ms |

| Run | Operations | Result; no judge found a wrong answer |
| --- | --- | --- |
| `upgrade` from 0.2.0, `rolling`, seed 47021; `cold`, 47022 | 37,883; 2,771 | All on the six lasting volumes answered; 3,000 volumes of 0.2.0 read back in each |
| `faults 120 47023` | 66,170 | 17 `unknown` on the six |
| `chaos 180 47024` | 124,163, and the replay's 66,865 | 22 `unknown` on the six; the replay's all answered |
| The kernel suite | 5,910 | Passed |

A backup of 0.2.0 was restored, and 300 new `fleet` seeds of the simulator were clean. No existing test was weakened since 0.2.0.

## After the fixes

`8f9191b` made `drain` wait for the catalog, and let drivers [rest from a swamped node](swamped-machine.md). The moves that a node waited for were
only in its memory, so a restart of all nodes during the drain still ended it too soon. `4f7994b`, the last change to the product, closed that.

| Volumes not found, of 10,000 | `8f9191b` | `4f7994b` |
| --- | --- | --- |
| 8 of 24 nodes, idle | 0 | |
| The same, with all nodes restarted 7 s into the drain | **1,167, 996**; 0 with 12 minutes before `remove` | 0 |
| `retire.py`, 16 of 48 nodes | 0, and every operation answered | 0, and every operation answered |
| `retire.py` with `restart` | 0, on 48 nodes | 0, on 24 nodes |

At `4f7994b` the run with `restart` first failed, as `remove` now refuses restarted nodes until they have checked their moves again. The script now
repeats `drain` there.

The machine was slower by then, so `b4fa15b` was played again, in turn with `8f9191b`, on the 48-node files above:

| | `b4fa15b` | `8f9191b` | `4f7994b` |
| --- | --- | --- | --- |
| `node-death`: whole, s | | 9.8 | 8.8 |
| `second-death` | 11.3 | 13.3, 12.8 | 14.3 |
| A zone loses power: whole, s | 48, 52 | 53, 58 | 52 |
| Its unanswered operations, of 16,733 | 750, 671 | 784, 1,044 | 830 |
| Cells left waiting when a node then dies | | 370 | |

So on a machine where every node is short of CPU, the rests may cost a tenth in time. The runs are too few to be sure.

These also ran at `4f7994b`, and no judge found a wrong answer. All but the first and last rows had only 4 cores.

| Run | Result |
| --- | --- |
| 48 nodes: the drain with a death, and 2 minutes of `chaos` | All answered |
| `upgrade rolling`, seed 49021; `cold`, 49022 | 31,024 and 3,779 operations, and all on the six answered; 3,000 volumes of 0.2.0 read back in each |
| `faults 120 49023` | 13,821 operations; 4 failed on the six |
| `drain`, `lost-replies`, `stale-discovery`, `paused-node`, `one-sided-cut` | All answered |
| `old-disks`; `empty-disks` | 548 and 602 unanswered. 1 and 46 cells were still short of members at the end |
| `kill-all` | **569 of 9,028 unanswered**, and no promote. The nodes took about 10 s to start, and some still failed 17 s after the restart |
| `chaos 180 49024` | 47,388 operations, with 2 `unknown` on the six; the replay's 66,870 all answered |

# The fifth check, for 0.4.0

A model that had written none of the code checked the return from power cuts, and the mistakes that operators make. It tested
`28c4a24`, and `ff910c5` for the later replays and scripts. It fixed nothing in the product, so this page says what was true then.

**With true disks and one process for each name, no answer was wrong. Old disks gave wrong answers inside the model's limit,
and a copy of a hung node gave one outside it. Four stories left cells stuck that had four good disks.**

## What ran

- 38 replays of workloads written by script, with 262,900 operations on 1,500 volumes and 7, 12 or 36 nodes. `verify` judged
  each, and so did a second judge of 20 lines that looks for two primaries, falling epochs and stale reads. They agreed on all.
- Six named workloads with new seeds, which all verified. Five are new: `power-loss-dead`, `power-loss-empty`, `power-loss-old`,
  `rolling-death` and `switches-first`.
- 6,000 new `fleet` seeds, and some hundreds of short stories on simulated nodes.
- The kernel suite, and scripts on real nodes for twins, restored folders, `chmod`, a fast clock, a stalled log, a full heap, an
  unmounted disk and nodes that must not run. All passed. So did 50 promotes beside 1,100 idle connections.

The 32-core machine was shared, at a load of 15 to 125, and a restarted JVM took 2 to 13 s to answer anything. Each figure
is one run, and **the limit of 5 s was not shown on real processes**. Nodes ran without their rehearsal, except in two runs.

## Power cuts on real processes

Times count from the restart. "Up" is when every restarted process answered a census. "Answered" is the last answer to a promote
that was sent in the first 2 s.

| Case | Nodes | Up, s | Answered, s | Result |
| --- | --- | --- | --- | --- |
| All reboot, and 3 stay down | 7; 12 | 4.8; 5.3 | 6.8; 6.1 | Every promote answered. In a longer run 12 nodes were whole at 65 s, after the minute's grace |
| The same | 36 | 12.8 | 11.9 | **349 of 1,500 promotes timed out** while the JVMs started. An earlier run answered all, by 9.6 s |
| All reboot, and 3 return empty | 7; 12 | 3.3; 4.8 | 4.4; 5.1 | All answered, and whole at 5.3 and 7.3 s. On 36 nodes, answered by 10.4 s and whole at 16 s |
| A zone reboots | 36 | 3.8 | 4.0 | Whole at 3.8 s, with no swap |
| A rack dies 5 s after the restart | 12; 36 | | | Every promote answered, also with repair stopped on 12 nodes |
| A node dies during a rolling reboot | 12 | | | Every operation answered |
| A zone boots cut off, with 2 missing | 36 | 2.8 | 3.8 | Every operation answered |
| Its switches went 3 s earlier; 14 s earlier | 36 | 5.8; 11.3 | 6.9; 11.0 | Every promote answered; 19 of 500 timed out during the start |
| No mark, and `chmod` and `chown` on the files | 7 | 3.3 | 4.8 | All answered, with no swap |
| Machines stop one by one, and 3 stay down | 7; 12 | | | **1,500 and 173 of 1,500 volumes never answered** |

At a load above 100, a run on 12 nodes lost 871 promotes to a start of 13 s. One of the two runs with the rehearsal lost 665,
although its nodes were up at 3.3 s: they fell silent again for some 7 s. The cause was not isolated.

`stop-control` also drops the witnesses' messages, because their codes lie in its range. A reboot under it left every seat
suspect, and a rack's death then left 1,249 promotes unanswered.

## Old disks on real processes

Three members miss a write, and four hold it. Some of those four go back to a block-level image, and the rest are cut off.

| Old disks | Nodes | The three that missed the write were cut off | Result |
| --- | --- | --- | --- |
| 1; 3 | 7; 7, 12 and 36 | 2 s after the image | No wrong answer |
| 1 | 7 | 3 s before the image | No wrong answer |
| 1; 3 | 7 | at the moment of the image | **738; 459 answers named a second primary** |
| 2 | 7 | 3 s before the image | **303 answers named a second primary** |
| A zone, with its uplink | 36 | | No wrong answer. Its 500 volumes were left for `recover` |
| A zone, cut off as it boots | 36 | | **161 answers named a second primary** |
| 3 that lost their last 0.3 s | 7 | | No wrong answer |

The wrong answers are inside the [model's limit](../testing/model/README.md#when-an-old-disk-can-give-a-wrong-answer), and the rule of 0.3.0,
which waited for all seven, covered up to three such disks. Two unwitnessed disks need no coincidence in time. Simulated
clusters of 9, 12 and 24 nodes gave no wrong answer in the same stories, since a witness outside the cell spoke.

## Faults found

| Story | What happens | Cause, by reading |
| --- | --- | --- |
| A node hangs, a copy of its folder is started elsewhere and votes, and the first machine wakes. On real processes | **One epoch went to two primaries**, once the three other holders were down | The first process takes its name back and counts in full. Witnesses know of the copy's ticks, but are asked only at a start |
| All 7 boot on file copies and cast no vote. The real disks are put back one at a time | **All 7 real disks are void** | A copy that gives up on a proof starts to tick in the same history |
| Of 7 nodes, 3 return whole and 3 empty. One of the whole ones restarts before the fourth arrives, after the grace | No cell answers, with all 7 running | Giving up starts the ticks, and any later start then makes the doubt permanent |
| Of 12 nodes, 3 are dead, and power fails again 1.3 s after the boot | In 3 of 6 seeds a node is unwitnessed for good, and its cells with the 3 dead are stuck | Probably the ticks at a start, which come faster than witnesses save |
| Of 18 nodes, 3 of one zone died long ago. After a power cut 3 more are missing | In 1 of 4 seeds, 4 of 30 cells are stuck | A dead node in the zone is preferred as a witness to a live one outside |
| After a full power cut, only a cell's 4 members have booted, among 12 or 40 nodes | The cell waits | Their witnesses are other nodes |
| A witness that was taken for dead boots | A true disk was still suspect 5 s later, in 1 of 2,000 seeds | The witness is not credible when first asked, and is next asked after 5 s |
| An old disk goes unseen, and its seats are renewed | Its next reboot voids them all, in 3 of 2,000 seeds | Probably a witness that the image did not list |
| An idle zone's disks lose their last 0.3 s | 8 of 12 disks are void, and so are the zone's cells | A lost tick is as bad as a lost vote |

The fourth stuck story is the shutdown one by one, above. A node also logs that its seats count whenever nothing awaits proof,
even if its older seats stay suspect.

## The simulator

The 2,000 seeds from 910,001 were clean before any change, and 9 of them needed an operator. Three things were then added.

- An operator may vouch only if the nemesis ran, or power failed during another disaster. That is looser than asking what
  each witness really heard.
- Half of the seeds end with a blackout, which allows no operator. It takes up to 3 disks away, empties them or puts them back,
  and checks every seat 5 s after the last boot.
- Four bugs are planted in the witnesses. They are caught by seed 34. Counting an unwitnessed disk in full went unseen for
  150 s, until the blackout also took images of nodes that were out of touch.

In the 2,000 seeds from 920,001, one decided two values for a slot. It was inside the limit: the amnesia fault cut three members
off at the very moment of its image. In `fleet` runs that fault now waits 2 s first. Other rollbacks are unrestricted, so a rare
seed may still meet the limit. The 2,000 seeds from 930,001 had only the late witness above. They reached 74,001 findings of a trusted disk, 8,282 of
a suspect one, 1,390 old and 882 unwitnessed, and 10 needed an operator. The simulator has no file copies or twins.

## Tests that had been changed

| Test | As strict as before? |
| --- | --- |
| `MendingTest` | No: the case that waits for a missing node and is repaired after a `vouch` was gone. `RenewalTest` has it again, on suspect seats |
| `RaceTest` | No: unwitnessed seats do not wait for one missing node, so that case no longer met a waiting cell. It too is in `RenewalTest` |
| `InspectTest` | No: a vouched copy had only to be proven. `RenewalTest` requires that it is intact and not current |
| `StarvationTest`, `StocktakeTest`, `SalvageTest`, `Scrutineer` | Yes |
| `CrowdedPool` | The same swaps are needed, with a quorum of 5 and not 7 |
| `Pool.isLive`, `Audit`'s standing | Looser by design, since a proven seat needs no renewal. `RenewalTest` shows that an unwitnessed one still does |
| `DiskStoreTest` | `FolderOriginTest` has its cases, except the change of host, which no longer makes a copy |
| `AccessTest` | No: it no longer showed that the room was full. It now requires that the oldest stalled request is closed |
| `KernelFaults` | Stricter about puts, but a refused promote passed. Every volume must now get a new epoch |
| `CreationTest`, `RetriesTest` | Yes. Both require an exact answer, and the earlier answers are still tested elsewhere |
| `Audit.awaitsLostRival` | No: it excused a rival that only might be lost. The rival must now lack a seat |

# The sixth check, after the last fixes for 0.4.0

Another model that had written none of the code tested `861b9d0`, and repeated two runs on `3e57f97`. It changed nothing in the product.
The 32-core machine was shared, at a load of 7 to 85. Each cluster had 2 to 4 of those cores, and each figure is one run.

**No answer was wrong, and no write was lost, outside the [stated limit for old disks](../docs/disks.md#limits). On starved cores,
repair lost a race and left 301 cells without a quorum. The census can count a cell as having no quorum while `status` finds all whole.**

## The fifth check's findings, tried again

| Story | Now |
| --- | --- |
| A copy of a hung node votes, and the first machine wakes | Fixed, on real processes. The first machine finds that it is old |
| Two old disks, with the three laggards cut off 3 s before the images | Fixed, on real processes. Simulated, one to three such disks are suspect, and gave no stale read in 18 runs |
| Three old disks of 7 nodes, with the laggards cut off at the moment of the image | **596 answers named a second primary.** It is inside the limit. Simulated, one disk is enough at 7 nodes, and three are not at 9, 12 or 24 |
| A restored zone boots cut off | Not shown either way: its 12 JVMs had not all started before the cut ended |
| Real disks return after copies; a restart before the fourth member; dead witnesses | Fixed, in simulation |
| Power fails again 1.3 s after the boot | Fixed for two cuts. **Three in a row, 1.4 s apart, leave all nodes unwitnessed**, and cells with 3 dead members stuck, in 4 of 6 seeds |
| A staggered shutdown with 3 missing; only a cell's 4 members have booted; a zone loses its last 0.3 s | As before, and now stated in the promises |

## New runs

`verify` passed every history of these. The duels were written by script: both copies of 60 volumes promote and attach against each other
about once a second, at 10% loss, while 3, 7, 3 and 4 of the 7 nodes are killed and restarted. A second judge agreed on those.

| Run | Operations | Unanswered |
| --- | --- | --- |
| Duels under `kill -9`; under power cuts | 16,229; 16,090 | 16, and no promote; 32, with 1 promote |
| The same with 120 volumes, on 2 busy cores | 26,407; 26,297 | **13,150; 16,825.** A restarted JVM took up to 21 s to answer |
| `chaos`, seed 61001; `racing-copies`, 61002 | 17,952; 17,198 | None. 0.3.0 answered all of that `chaos` too |
| `chaos-names`, seed 61001, on 3 cores | 37,958 | **5,260, with 16 promotes, and 301 cells ended without a quorum** |
| The same on 4 cores; seed 61004 on 3 | 37,958; 37,669 | 330; 750. No promote, and 97% were on the 40 reused names |
| `old-disks`, seed 61003 | 10,075 | 1,247, nearly all sent while six nodes were away. No promote |
| `power-loss-dead`, seed 61005 | 5,437 | 1,501, with 40 promotes, while 9 JVMs took up to 15 s to start on 3 cores |
| `interop/faults 90 61010` | 1,554 | 30, of which 24 were creates and deletes |

- **Agents with credentials.** Ten callers sent 7,707 switchovers, promotes, attaches, reads and compare-and-sets through four agents, abandoned tries and repeated
  1,923 answered writes. Meanwhile an agent and three to seven nodes were killed, and two were paused. All were answered. Each epoch had one record, no watcher
  went back or saw the epoch that a switchover skips, and six counters equalled their granted increments. A server with no copy changed nothing.
  A revoked credential was refused within 2 s, and worked once it was issued again.
- Twelve scripts on real nodes passed: twins, restored folders, `chmod`, a fast clock, a stalled log, a full heap, an unmounted disk, new addresses and a small MTU among them.
- 6,000 `cell` seeds from 6,100,001 and 1,000 `fleet` seeds from 6,200,001 were clean. The three planted bugs of batched repair were caught by seed 191.

Quarantine, clients that break the protocol, upgrades and the kernel suite were not tried, and no limit of time was measured.

## Faults found

**Repair fell to its slowest pace on starved cores.** It made 844 swaps in the first 27 s, where the run on 4 cores made over 3,000. Three disks of one zone were
lost within 35 s, and a fourth node there was suspect after a power cut. By reading, the pacer takes a neighbour's load for its own. `ac36da7` bounds the
slowdown for cells that lack two members. On `3e57f97` the same files and cores then left no volume stuck, but the machine's load was 16 and not 25 to 70, so that proves little.

**The census disagreed with `status`.** In all three runs of `chaos-names` with seed 61004, it counted one cell as having 3 members or fewer until the run ended. The last,
on `3e57f97`, did so for 150 s. In the two runs in which it was asked, `status` found every cell whole. `TidepoolCellsWithoutQuorum` pages on such a count after 2 minutes.
The cause was not isolated. Probably the member that counts the cell has missed its swaps, and waits for the scrub.

A node whose mark had shown its disk to be old went on to log that the disk was its own and latest. `ac36da7` changed the sentence.

## Tests that had been changed

| Test | As strict as before? |
| --- | --- |
| `CrashTest`, `CrashRun`, `VerdictTest` | Looser by design: a killed process may now lose light promises, and says so. They still require every synced change, every exposed one if the seats stay current, and a whole log once the exposed ones were synced |
| `FileDiskTest` | Yes. Only the lines about `flush` went, with that method |
| `RebootTest`, `InspectTest` | Yes. Suspect is the safer finding, and six stories are new. A moved folder may now take 30 s and swaps to be whole, where it had 1 s and none |
| `RenewalTest`, `AdviceTest` | No: one node out of touch is now suspect, so they no longer covered the renewal of an unwitnessed seat, or its advice. `ac36da7` restored both |
| `StoredDataTest` | No, though for a good reason: it writes a new note of origin into each sample, as copies make no quorum. Only `interop/upgrade` now starts a cluster on an earlier release's own notes |
| `AddressBookTest` | Yes. It waits for the resolver, and asserts the same |
| `DiscoveryTest`, `RetriesTest` | Yes. The answers are exact. One keyed write is now `unknown`, and the case that must be refused was added beside it |
| The judge of `interop/faults` | Stricter: `verify` now sees reused names, and "no such volume" must hold for every try |
| `CrowdingTest` | Mixed. It now measures clients' waits, and has more cases. But a drain may take p99 to 10 ms, which is 3.6 times the calm 2.8 ms and was set above the measured 8.0. The rebooted zone lost its limit on queueing |
| `StarvationTest` | No: 10 to 100 swaps in 20 s became at least one, and not all, in 10 s. It does require both gauges to have risen |
| The simulator's second death | Yes. The same 15 pairs of role and step must be reached, now within batches |
| The withdrawn planted bug, a ballot kept beside a secondary | Covered: with the rule removed in a copy, `RoundsTest` fails with the wrong primary. No random seed is known to catch it |

# The seventh check, for 0.5.0

Another model that had written none of the code tested `92c6cb0` and later commits. It wrote its own workload and its own judge, which are
now `testing/soak`. Each cluster had 4 cores of a shared 32-core machine, at a load of up to 80, so no time below is a measure of speed.

**The soaks had no wrong answer and lost no cell. Cases that were aimed at the manual's caveats found three wrong answers and two
open doors under default settings, which are now fixed. Four soaks failed on what `status` or `list` made of cells that no volume uses.**

## The soak

Nine nodes run on ext4 images of their own. A power cut stops the file system without writing its journal, an old disk is an image of the
blocks, and a clone boots such an image at the node's own path and address while the original is suspended. Earlier checks deleted
the mark and copied files, which loses no unsynced write. nftables makes the cuts, one way or partial. Nodes are also killed, stopped, paused, wiped
and drained, agents are killed and paused, and in each round a server is barred, let in again or revoked.

About 40 callers use the Java client, agents over HTTP and gRPC, and nodes over both, each with its server's own credential or token. They
promote, attach, switch over, write, watch, list, create and delete, on 60 hot volumes, a thousand cold ones and six reused names. They act on stale
records, abandon tries after a few milliseconds, and send answered writes again.

- The judge searches for an order of each volume's calls that explains every answer. A list's silence about a volume is an answer too.
- At most three disks are destroyed between two moments at which every cell is whole, and only one is old. So no lost cell would be excused.
- `judge_test.py` plants 21 faults in a history, and each is found. On 0.4.0, one old disk and one clone made 26 volumes' histories wrong, with epochs that went back.

| Commit, seed | Minutes | Calls | Wiped; old; cloned | Result |
| --- | --- | --- | --- | --- |
| `92c6cb0`, 7002 | 30 | 266,008 | 27; 10; 5 | No wrong answer, in 59 rounds. For its last 440 s no list was complete, and so no `bar` succeeded |
| `f06ff12` with a log line, 7004 | 14, stopped | 126,082 | 12; 5; 2 | The same fault. The log showed a deleted cell's row, whose members had since been wiped |
| `bc0a64c`, 7005 | 24 | 229,808 | 21; 9; 4 | Passed |
| `6c8059d`, 7006 | 14 of 30 | 158,379 | 11; 4; 2 | No wrong answer. **`status` counted one cell as short for 180 s**, which ends a run |
| `79bb555`, 7007 | 7 of 12 | 83,490 | 5; 1; 1 | No wrong answer. **Every cell was whole, but one node stayed "rebooted" for 180 s** |
| `37bdfb9`, 7006 | 17 | 171,853 | 19; 7; 3 | Passed |
| `37bdfb9`, 7007 | 2 of 11 | 40,302 | 2; 0; 1 | No wrong answer. **One volume stayed [blocked after a bar](bars.md#a-veto-that-blocked-a-cell)** |

The faults of `6c8059d` and `79bb555` were not isolated. Both probably came from a creation that was cut off, whose cell repair had set aside.
`d0c438b` gives such a cell a try at mending, and the one run after it here is too short to prove that. No soak of 30 minutes has passed on the final code.
[The eighth check](#the-node-that-stayed-rebooted) found the cause of the second. Another run of that code, with seed 7007, [met the cell that waits for `unbar`](bars.md) after 2 minutes.

The judge raised three false alarms. Four calls went to an agent that was still starting, so a round now waits for the agents. One write was under way when
a run was stopped by hand. And the retry of a vetoed attach is refused as `condition_failed`, not `no_such_server`, which the judge now allows.

One more thing differs from the manual, harmlessly: an agent whose server has no copy cannot store a refusal, so a retry is refused with a later record than the first try.

## Faults found

| Story | What happened |
| --- | --- |
| Four members grant an epoch to a server. Three die and the fourth is wiped, while the other three hear no node for over 5 s | **The server's list was complete without that volume, `bar` succeeded, and the server stayed primary** |
| Every folder is restored in place by `rsync -rc`, from a backup of any age | **One epoch went to two primaries.** That tool skips both notes. `rsync -a` was noticed |
| One disk's image is from a time when the standing vouch was on. It boots, after that was turned off, where it reaches no other node | **One epoch went to two primaries** |
| A server is revoked while its zone is cut off | **The command exited with 0, and the server's promote was granted 5 s later** |
| A server is removed | **Its credential and token still read every volume** |

Each was tried again after its fix. The list is incomplete and the bar unknown, the restore and the old disk get no quorum, `revoke` exits with 4, and removal revokes.

One fault is not fixed. If four members grant a promote, one of them is wiped before the decision is announced, and the winner is then barred, the
volume answers nothing until `unbar`, though six members run. No answer is wrong. [Bars](bars.md) has the reason.

The fourteen small cases that failed on 0.4.0 all pass. So do a promote after 70 puts and a power cut, `remove --lost` of nodes that cells need, and a vouch for a cell with four members.

These caveats remain, and were judged by reading.

- A zone that is restored from block snapshots, a node that is resumed from its memory, and some restores of a file backup from the half second before a crash leave no evidence, and can give two primaries.
- Expired credentials work again if most clocks are set back. Revoked ones do not.
- On loopback a node takes tokens with no TLS, so a local user who takes a stopped node's port gets them.
- A half-cast vote for a barred server, a cluster of seven with one node down, and a bar during an upgrade cost only availability.

## Tests that had been changed

| Test | As strict as before? |
| --- | --- |
| The simulator's `Chronicle` | Yes. Its "applied twice" was a false alarm: two forms of one request shared a slot, and each was credited with the one receipt. A second receipt, or a second slot, still fails |
| `Testimony` | No: in runs with bars, no refusal of a promote or attach was judged. Now only those are excused that a veto can explain, and 5,000 new seeds pass |
| `RenewalTest` | No: it had 6,000 cells where it had 12,000. It passes with 12,000, and has them again |
| `RaceTest` | No: repair in a storm was given 15 s, where it had 3 and 4 s, since it now waits for waves. [It has been tightened](#a-review-of-the-looser-tests) |
| `Blackout`, `Audit`, `RebootTest`, `BatchingTest` | They follow the quorum of five. The main stories of four members still run, under the standing vouch |
| `OldDiskTest`, `InventoryTest`, `CreationTest`, `RecoveryTest`, `StoredDataTest`, `ExpiryClockTest`, `FolderOriginTest`, `CredentialsTest`, `InboxTest` | Stricter |
| `AgentTest`, `OutboxTest`, `RoundsTest`, `LogStoreTest`, `FullNodesTest` | Yes. The cases that went were of code that went |
| `StarvationTest`, `CrowdingTest` | Yes. Both now bound clients' waits, and the rebooted zone has a bound again |
| `RecoveryTest`'s removed nodes, the upgrade's last wait | Each accepts one more outcome, which it names exactly |
| `DispatcherTest` | Mixed. A queue's size has a wider range, but must now be in proportion to the heap |
| The browser suite's list of metrics | It skips the agent's, which no node serves. No test names `tidepool_agent_credential_expiry_seconds` |

## A review of the looser tests

Another model, which had written neither, read the changes to `RaceTest` and to the soak's judge.

**`RaceTest`** allowed more than the design needs. A death in a storm is mended after 12.75 s, and a renewal after 10.25 s. The limits are now 13 and 11 s: the pause, half a turn,
and for a death 2 s to find it. The renewal's census is checked again. During the pause the census still says `counting`, and shows no cell as short, because the pass that counts waits too.

**The judge** was given eight wrong answers that its excuses might cover, and passed all eight. It now finds each, and `judge_test.py` has them.

| excuse | what it could hide | now |
| --- | --- | --- |
| A refusal during a bar, if the barred server is in the record | A refused check, put or compare-and-set of the true primary. Also a refused failover away from the barred server, and the attach that replaces it | Only calls that a veto can explain |
| A bar counted until 60 s after `unbar` | Rounds take about 30 s, so that was nearly all of a soak | Until 5 s after the cells are next whole |
| An agent's retry of a refusal may show another record | Any record, even an earlier or a made-up one, from any agent | Only if its server has no copy, and no earlier epoch |
| A round waits for the agents | An agent that stayed stuck for up to 180 s | 15 s from when the cells are whole |
| A write was under way when a run was stopped by hand | Nothing, as the judge was not changed for it | |

# The eighth check, for 0.5.0

Another model that wrote no product code ran the soak on `9489b37` and on the fixes as they landed, and read their diffs. It had 4 cores of a machine
at a load of 25 to 100, and often two soaks shared them. So no time below is a measure of speed. **No wrong answer or lost write of the product was found.**

## The promises, and what the soak does about each

| Promise | Faults | Judged by |
| --- | --- | --- |
| An acknowledged write survives any 3 disks; operations are strictly serializable; an epoch has one primary; names can be used again | All | The search for an order, and a read of every volume at the end |
| A stale location gives no wrong answer | Drains and repairs, under callers that keep their routes | The same search |
| A write applies once, and a retry gets the first answer | Abandoned tries, repeats, and **packets that come seconds late or twice** | The search, and each repeat |
| An empty, damaged, restored or cloned disk gives no wrong answer | Wipes, old images, clones, **damaged logs, and folders restored by rsync**, each left alone with those that missed its votes | The search |
| Folders that were all restored make no quorum | **Every node boots on a backup, and then the true disks return** | The search |
| A full or failing disk acknowledges nothing | **Up to 7 disks are full, hang or fail, and then lose power** | The search |
| Watches go forward; a complete list is complete; a barred or revoked server gets nothing | All | A check for each |
| A server with a copy is let in | All | **`forbidden` is now an answer that the order must explain** |
| Callers that reach a quorum commit | One node dead, paused or **with a hung disk**; **a dead rack**; no node reaches another. **Each has a wave of 200 promotes and attaches** | No call of a Java client or agent to a hot or cold volume goes unanswered |
| Cells heal with no operator | All | Whole within 180 s. **Each volume whose last call went unanswered must then answer** |

What is bold is new. The soak has one zone and true clocks, and no TLS, key rotation, standing vouch, `recover` or overload, so it says nothing of those.

## Runs

| Commit, seed | Minutes | Calls | Disks destroyed | Result |
| --- | --- | --- | --- | --- |
| `9489b37`, 8101 | 8, stopped | 90,994 | 8 | **A volume was [blocked by a bar](bars.md#a-veto-that-blocked-a-cell)**, and four nodes stayed "rebooted" until `unbar` |
| `63896f8`, 8102, mostly new rounds | 8 | 81,255 | 6 | Passed |
| `812c5ee`, 8103 | 10 | 108,114 | 6 | No wrong answer. On shared cores one healing took over 70 s, which these runs reported early |
| The drafts of the override and of the stamps, 8104 | 8, stopped | 60,808 | 5 | The same, with 96 s |
| `ab0a177`, 8105 | 12 | 106,033 | 12 | Passed |
| `ab0a177` with Java clients and two agents of 0.4.0, 8106 | 4 | 44,680 | 0 | Failed, by [a fault of the soak](#a-restore-that-restored-nothing). No finding before it |
| `a0825cd`, 8107 | 11 | 89,883 | 11 | Passed |
| The draft of `da9c56e`, 8108, five kinds of round | 5 | 40,280 | 3 | Passed |
| `d51fde5`, 8111 | 10 | 95,641 | 13 | Passed |
| `d51fde5`, 8112, a case of its own | 1 | 13,540 | 0 | No wrong answer. **Attaches went unanswered** while 7 restarted nodes reached no other node |

Seed 8109 never began: its Java caller had the process id of one in the soak beside it, and printed a warning among its replies. It now keeps no such file.
Seed 8110 was stopped after a minute for a newer commit, and not judged. No run here lasted 30 minutes.
8101 and 8104 were stopped by hand, and lack the calls then under way. In 8101 one read therefore saw an attach that the record does not have.

## The node that stayed rebooted

It had two causes. One was the blocked volume, whose cell could not be renewed. The other fits the run of `79bb555`, in which every cell was whole.
A creation that is cut off leaves a cell on one node. If three of its other seats are then wiped, nothing can mend it. `status` left such a cell out of its count of cells,
but not out of the node's old seats. So after a reboot the node was "rebooted" until the row was dropped, over ten minutes later.

This was found by reading, and reproduced in simulation, where rows are kept for 60 s: the node was "up" after 85 s, against 5 s with a cell that could be mended.
The count now skips such cells, and the same case takes 25 to 45 s, most of it the wait before the catalog is asked. The first try at a reproduction wiped
four nodes at once, which lost real cells too and showed nothing.

## A restore that restored nothing

In 8106 every folder was restored with `rsync -a` after a power cut. Seven nodes did not take theirs for a copy, and 374 answers then gave an epoch a second record.
It looked like a hole in the guard. But the cut had lost the files' times, so rsync had skipped them, and the logs were the true ones. The nodes rightly served:
the history up to there has no finding, and 12 volumes that changed after the backup read right. It was the round's next step, the return of the earlier images,
that rolled the whole cluster back, which the manual forbids. That round now uses only options that compare contents or ignore times. The author of the guard agreed.

## A saved file with one address

`ClientAndNodesTest` had failed once on a busy machine: a restarted server could not promote with its seed down. In a loop on full cores it failed 2 of 17 times, and
the saved file then had only the seed's address. The client used addresses as they came, but saved them only once its whole list was fetched. After the fix, 68 of 68 passed.

## A barred server's doubt

While a bar spreads, the barred secondary's own promote can end at once as `unknown`, with the reason `forgotten`. Members veto it, but its claim of a takeover may still be on the way.
That happened 28 times in ten runs, and never to another server. The reply is true, but the check for stalls counts it if it falls in a harmless fault, as one did in 8112.

## From the diffs

- After the override, one vote of a member that lacks the mark could carry an attach past a successful bar. The journal said so, and the promises did not.
  `d51fde5` closed that by having a started node defer attaches, at the cost that 8112 shows. Promotes, reads and puts went on.
- A node that dies soon after its reboot is found after up to 10 s, not 2.
- A zone that reboots behind a cut now waits, so `RebootTest`'s story of that needs a vouch or one link. Its limits are the same.
- The simulator's `Chronicle` takes a value and its override as one, which is sound as it also compares their states. `InventoryTest` had come to accept two verdicts for a removed server, and now names one.

# The ninth check, of the final code for 0.5.0

Another model that wrote no product code ran the soak with new seeds, and did not change its judge. Each soak had 4 cores of a machine at a load of 30 to 80,
so no time below is a measure of speed. **No wrong answer or lost write was found. Both soaks with clients of 0.4.0 failed the check for unanswered calls.**

## Soaks

| Commit, seed | Minutes | Calls | Rounds of faults | Disks destroyed | Slowest healing | Result |
| --- | --- | --- | --- | --- | --- | --- |
| `9105950`, 9201 | 20 | 200,635 | 43 | 26 | 28 s | Passed |
| `4a98a3a` with the Java client and two agents of 0.4.0, 9202, eight kinds of round | 5 | 46,629 | 13 | 8 | 22 s | **Failed: 2 calls unanswered** |
| `4a98a3a`, 9231 | 30 | 305,479 | 64 | 38 | 47 s | Passed |
| `4a98a3a` with the same clients of 0.4.0, 9232 | 30 | 288,222 | 66 | 35 | 29 s | **Failed: 12 calls unanswered** |
| `78dc6c7`, 9251 | 30 | 277,194 | 64 | 36 | 31 s | Passed |

The rounds are those of the eighth check. Of the 143 disks, 71 were wiped, 30 rolled back, 14 cloned, 14 restored from files and 14 damaged, at most 3 in a round.
The failed runs kept every other promise. The judge took about 3 minutes over 9232, for one reused name with over 60 writes of unknown outcome.
`78dc6c7` changed only founding and an alert. Its author started its soak, with the same harness and judge.

## A client of 0.4.0 hears no veto

All 14 calls came from clients of 0.4.0 during a bar. Five attached the barred server, and nine were its own promotes. Members veto both, and such a client cannot read a veto, so it tries until its time is up.

The attach was reproduced on 7 healthy nodes: an agent attaches a server, that server is barred, and the agent attaches it to another volume. For 5 s the agent remembers its look-up, and so sends the write.
It ended as `unknown` after its 4 s, and changed nothing. An agent of 0.5.0 got `barred` in 0.1 s. The old agent's own promote of that volume waited 3.7 s behind the attach, while the other copy's took 75 ms.
The promotes were explained by reading: they end once the volume is handed over. The changelog now says so, and the cure is to upgrade the client.

## Three zones

The soak has one zone, so these were replays on real nodes, with 3 cores and no optimizing compiler. `verify` passed each.

| Commit | Workload, seed | Operations | Unanswered | Why |
| --- | --- | --- | --- | --- |
| `9105950` | `switches-first`, 9211 | 5,646 | 977 | 1,332 of 6,064 cells had two dead members and two rebooted ones, and still waited at the end. `9489b37` left as many, and 976 unanswered |
| `9105950` | `power-loss-dead`, 9212 | 5,639 | 2,183 | The restart, and 1,544 cells that ended without a quorum, as three nodes stayed dead |
| `9105950` | `power-loss-empty`, 9216 | 5,656 | 2,955 | The same, with 1,370 cells. `4a98a3a` then had 2,422 unanswered on 4 cores, and `9489b37` 2,689 |
| `9105950` | `power-loss-old`, 9215 | 5,708 | 0 | |
| `9105950` | `rolling-power-loss`, 9213 | 8,296 | 557 | Nodes lost power faster than they could start. No promote among them |
| `9105950` | `old-disks`, 9214 | 10,269 | 729 | No promote among them, and every cell ended whole |
| `4a98a3a` | A zone of 8 nodes boots on snapshots behind a cut, and deposed primaries promote there, 9221 | 3,933 | 2,419 | None of the 300 stale promotes was granted. 712 of 964 cells ended without a quorum, as their disks were old |
| `4a98a3a` | All 14 nodes lose power, and the zones return one by one, 9222 | 5,366 | 1,183 | The first zone waited for the second. Every cell ended whole |

The fourteen small cases that failed on 0.4.0 pass at `9105950`.

**A zone that waited raised no alert of its own.** `status` and `explain` said why no cell could commit, and `vouch zone:NAME` freed them. But the nodes' metrics, and the replay's record of health, counted the members as healthy.
`78dc6c7` added `TidepoolNodesAwaitWitnesses`. `tidepool_cells` still counts them so.

# A check for 0.6.0, at `77a28170`

A model that wrote none of the code recorded 355,487 tries through Java, the agent, HTTP and gRPC. That took 30 minutes in three runs, with seeds 80212 to 80214 and 471 faults. Its checker caught 61 of 61 planted faults.

- 604 of 605 volumes' histories were linearizable, and the search gave up on one. No write was lost, and no epoch had two primaries.
- 9 of 15,543 keys that were answered twice changed their answer: a [creation's](bugs/keyed-create-bad-input-changes-answer.md), a [promote's](bugs/keyed-promote-retry-changes-answer.md) or a [404](bugs/keyed-404-without-fence.md).
- Of 5,847 promotes with a majority always in reach, six timed out. All were of names that were deleted again and again, and seemed to wait for the catalog.
- The first run ended with all 15 nodes up and 14 cells unable to commit. That fits [too many suspects](bugs/cut-before-power-loss-stalls-six-members.md) beside a wiped member, but was not confirmed. Twelve of its promotes' timeouts were not traced.
- Five drains stalled or took over 150 s amid faults. Five attempts did not repeat that.

Another model passed the cold upgrade from 0.5.0 at that commit, with 20,395 operations. Behaviour has changed since, so neither is a check of the release.

# A second check for 0.6.0, at `78ca81b7`

Another model that wrote none of the code recorded 383,195 tries through Java, the agent, HTTPS and gRPC in one run of 30 minutes, with seed 830719 and 706 faults. Its checker made no excuse for known bugs, and caught 60 of 60 planted faults.

- All 235 volumes' histories were linearizable. No write was lost, and no epoch had two primaries.
- One keyed write was [forbidden and later applied](bugs/forbidden-write-applied-by-retry.md), and 14 keys were both forbidden and refused.
- 5,603 of 21,092 promotes got no answer. By the faults' times, 5,273 of them had a timeout of at most 30 ms, asked a process that was down, or lacked four nodes. 34 had a quorum in reach, amid loss, delay or a burst, or with a timeout of 1 s. Two are unexplained: their volume stalled for 6 s with two nodes out and one just wiped.
- 62 other tries failed with at most three nodes out, and were not traced.
- Only 2 of 11 drains finished within 150 s, on [busy cores](bugs/drain-crawls-with-loss-on-busy-nodes.md).

At the same commit we ran 30 minutes of `chaos` with seed 31, 15 nodes and 4,000 volumes on seven cores. All 4,064 cells ended whole, and `verify` passed 233,297 operations. Every promote was answered. 15 attaches ended as unknown, which we did not trace.
Repair and `restore` have changed since, so neither is a check of the release.

# The last check for 0.6.0

`ef68439d` has the last change of behaviour, and all of this ran on its product code. The runs shared one machine, at a load of 60 to 85. **No lost write, stale read or second primary was found, but the record's check did not pass.**

A model that wrote none of the code recorded 438,687 tries through Java, the agent, HTTPS and gRPC in 30 minutes, with seed 1799402551 and 710 faults. Its checkers made no excuse for known bugs, and caught 168 of 168 planted faults.
All 235 volumes' histories were linearizable. No cell ended without a quorum, and each volume read the same after a full restart.

| What broke a promise | Count | What is known |
| --- | --- | --- |
| A key got 404, and then a refusal | 1 | A known issue: its name was being created again |
| `unknown` and `forbidden`, for no documented cause | 22 | [One cause](bugs/forbidden-for-a-slow-member.md) was reproduced |
| A promote of a lasting volume ended as `forgotten` | 42 | The 15 with no key were of the server that gets barred. Not traced |
| A keyed write was `forgotten` at its first try | 3 | Amid faults of a zone. Not traced |
| A hand-over after a `bar` or `unbar` had timed out | 11 | Fits a [known issue](bugs/timed-out-bar-runs-on-after-unbar.md) |
| A promote was unanswered with a quorum in reach throughout | 105 of 24,090 | 91 met loss, delay or a burst, and 7 allowed only 1 s. Four probably lacked a quorum, and one was for a deleted name. Two tries of one key are unexplained |
| Another call was unanswered with a quorum in reach | 39 | Not traced |
| A reply came over 1 s after its timeout | 26 | Taken for start-up. 2,676 more came in bursts, where the harness lags too |

- 5,405 promotes were unanswered in all, and 30 of the others had a quorum for part of their time.
- Only 1 of 12 drains finished within 150 s. That was not traced. With no faults or load, two of them then took 7 and 17 s.
- `status` ended with 2,214 cells for 229 volumes, which fits [abandoned cells](bugs/restart-revives-abandoned-cells.md). In mid-run it advised `recover`, though no volume was lost.

We ran the rest ourselves.

- **`chaos` for 30 minutes**, with seed 41, 15 nodes and 4,000 volumes on seven cores. All 4,064 cells ended whole, `verify` passed 233,499 operations, and every promote was answered. 16 attaches ended as unknown, each overtaken by its own server's promote.
- **The upgrade from 0.5.0** passed, rolling and cold.
- **The scripts for the bugs of 0.5.0**: 109 of 113 passed. [Two old disks](bugs/two-old-disks.md) still fails, and that of a recovery's take-over no longer reaches its window. Two others missed their set-up, and never showed their bug in three more runs each.
  One of them, for a list during a move, missed it in 2 of 4 runs, and in 4 of 7 at `a9e0c9ea`.
- **The README's two commands** passed from a fresh clone on two cores. The tests took 52 minutes on the busy machine.
  On Java 25 with two cores the demo passed, and one test of `ReplayTest` failed. It ran its replay on the common pool, whose only thread must also report a node's exit. With a thread of its own it passes.
