# Going to many machines

The plan was 30 machines, 100, then 2,800 nodes on 252 and on 1,000. The tools were first tried in 30 network namespaces on
one overloaded machine, which finds bugs and says little about speed. Virtual machines came later, and only as many as could
be had at the time. The first run at full size had 242. What it showed was fixed before [the run on 1,000](#a-thousand-machines).

## Splitting a replay

- **Locations.** Shipping the creator's table of 2,000,000 locations to every machine was the first idea. Instead a share
  asks the catalog for its own few thousand before the start. That needs no file, works on a cluster of any age, and
  leaves the cells' members cold.
- **Clocks.** Correcting each history afterwards would shift its due times, and the verifier would have to forgive the
  whole offset. So each share sets its clock before the start, and only the error remains: 0.2 to 1.7 ms in most runs,
  and 14 and 39 ms in two on a starved machine.
- **The network's round trip** is a ping, as a request to a node would time the node too.

## What broke in namespaces

| size | what happened | what was done |
| --- | --- | --- |
| 12 namespaces, 36 nodes | Twelve shares warming up on 8 shared cores needed up to 65 s, and started 35 s late | `play` says how early it was ready, and has `--no-rehearsal` |
| the same | A rack of one machine was repaired away during its cut, as a dead machine should be | the later layout has two or three machines to a rack |
| 30 namespaces, 60 nodes | `init` gave up because one node did not answer in time. At 2,800 nodes some node always will not | founding is tried up to 6 times |
| the same | 19 of 60 warm-ups failed: seven members on loopback, in one JVM, gave no majority for 10 s | see below |
| the same | The census stopped at time 0, since its share had no operations | every share lasts until the workload's last event |
| the same | After a zone's power loss its nodes mostly stayed silent for over a minute, and 481 of 645 reads at 90 to 100 s failed. The load average passed 300, and each restarted node was also warming up | `up --no-rehearsal`. With it, and a less loaded machine, all 645 were answered. The two causes were not separated |
| the same | 3,753 of 21,500 stale reads ran out of time, with senders a median of 4.5 s late. The machine was still overloaded | nothing; none was answered wrongly. On a fresh cluster all that were recorded were answered |

The creators' window is now divided among all creators, where each used to open the whole of it. That is reasoned from
the slow creation on 132 nodes in [replay](replay.md), and was not measured at that size.

## Compiler threads at the lowest priority stall a node

Twenty nodes were started on two cores, once for each setting:

| compiler threads' nice value | warm-ups that stalled for 10 s | until all ran |
| --- | --- | --- |
| 19 | 18 of 20 | 59 s |
| 10 | 0 | 81 s, on a busier machine |
| 0 | 0 | 59 s |

The likely cause is a starved compiler thread that holds a lock which the event loop needs; no stack was taken to prove
it. The nodes' flags say 10. A shorter stall of the same kind would not have shown in this test.

## What broke on the first virtual machines

Each row is a single run on machines of 2 cores, with a 1,500-byte MTU and a network of tunnels that use those same cores.
**The records of these runs were lost**, and only these notes remain, so the manual quotes none of them.

| machines, nodes | what happened | what was done |
| --- | --- | --- |
| 30, 150 | The storm's p50 was 6 ms and its p99 14 ms, over a round trip of about 2.5 ms | |
| the same | After a zone's power loss, repair collapsed. Renewals that need all seven failed at one slow node, and were retried at full rate | Each missed offer halves the swaps that may ask that node (5053409). Cells with slack yield to rebooted nodes (628a9de) |
| | A real power cut left `up`'s list of nodes empty, and it refused to start them | The list is synced and replaced whole (985a813) |
| 85, 425 | A zone's power loss lost nothing, but renewal was slow | |
| 85, 2,800 | `init` hung: to ask whether a node runs, it copied that node's roster, 2,800 times at once. `up` did the same | It only asks (42d641b) |
| the same | 2,000,000 volumes were created and a history verified, but with 16 nodes to a core the machines were starved | |
| 85 and 137, 2,800 | Both fell into a collapse that outlasted the load. Starved nodes made the verdicts on them flap, and each verdict cost every node a pass over its table, and swaps | A slow sync is forgiven on a late loop, and changes are taken in at most every 1.4 s (e2e1fef). A node that keeps coming back is waited for (018bcc2) |

## Repair still collapsed on starved machines

The last two fixes had never met a real cluster. 120 nodes on 4 cores of one machine showed that they were not enough: a
zone was killed and restarted without its marks, and five minutes later, with no load, all four cores were still full.

- **First guess: the warm-up.** Forty restarted nodes each begin 7 s of it after 30 s. Without it the cluster was as stuck.
- **Second guess: passes and flapping feed each other.** A profile gave passes 5 to 17%, and the rest to packets. And
  `repair stop` ended the flapping within a minute. So swaps were the load.

Repair's windows had a floor of one swap in each lane, started again at once. With 3% of a core for each node, that alone took
longer than the timeouts of 1 and 2 s, so nearly all the work was resending and failing. No node reported a queue either,
because a starved node's requests wait in its socket.

| option | why not, or what it gave |
| --- | --- |
| Back off after any missed offer | Not built. A cut looks the same, and renewal after a heal would start late |
| Back off when offers are answered late | Not built. So they are with a slow disk, where a wide window is right |
| **A node whose timers have run 50 ms late for seconds rests between chores, and reports its rest as a queue** | kept (de54a6d). The warm-up also waits up to 5 minutes for renewal, where it waited 30 s |

It was tried on 12 machines of 2 cores, with 360 nodes and 86,000 volumes, and a real power cut of one zone at 15 s. The nodes
were restarted at 20 s. Each column is one run on 2635801, read from `status`. The two changes were not tried apart.

| | without | with |
| --- | --- | --- |
| at 215 s: swaps done, nodes that did not answer | 12,514, 84 | 74,921, 1 |
| the end | at 349 s, 36,655 of 46,000 cells were still short, and the run was stopped | whole at 250 s, and no swap in the next 145 s |

Neither history was judged: this compared only the recovery. Players left from a false start also wrote to the volumes before
the second column's cut.

That false start was `init` giving up after its 6 tries, with 15 nodes to a core. Run again, it finished in 3 s. It now tries 30 times.

## The full size

This was at de54a6d, before 0.2.0, on 72 machines of 6 cores and 170 of 2. Each history verified.

| case | outcome | ping p50, p99 |
| --- | --- | --- |
| `storm` | p50 5.1 ms, p99 51, p99.9 116 | 1.6, 8.2 ms |
| `at-once` | 2.0 s, with senders up to 2.0 s late | 2.1, 50 ms |
| `deaths` | whole in 5.8 s, but the first repair was over before the second death | 1.8, 6.9 ms |
| `cuts` | all 38,236 with a majority committed | 1.9, 7.6 ms |
| `stale` | 110,310 of 1,000,000 unanswered, nearly all sent over 5 s late | 3.0, 86 ms |
| `power` | all 27,914 read back. After 6 minutes 2,660 cells were left, and stayed so for 5 more, until a `vouch` | 5.7, 57 ms |

Starting 2,800 nodes, founding and creation needed no change. The
machines came in two sizes, so racks were given machines, and machines nodes, in proportion to their cores. Each rack's servers were
still dealt evenly, which put as many senders on 2 cores as on 6. That made `at-once` and `stale` worse than they need be.

Four things showed that no smaller run had. The last column was our first idea; what was built is in [news of a rack](news-of-a-rack.md),
[many drivers](many-drivers.md) and [senders](senders.md).

| what happened | how we know | what to try |
| --- | --- | --- |
| **News of a silent rack costs the storm its p99.** Every node rebuilds its view of all 2,800 and passes over its table, and they all do so at once, several to a core | By the second, the promotes' p99 was 15, 116, 48, and then 10 to 14 ms. In the worst second, the two zones without the rack went from 23% busy to 45%. Which of gossip, view and pass costs most was not measured | Put the pass off by a random few seconds while the silent nodes are only held, since no repair follows |
| **Hundreds of drivers can keep one slow machine swamped.** Its rest holds back only swaps that ask it for a seat. In the stalled cells it was a plain voter | It went from 100% busy to 23% on `repair stop`, and back on `repair start`. `explain` showed two such cells. That their failed tries were the load is inferred | Let every try back off by the cell's failures, and rest for any swamped member that the cell needs |
| **A drain does not yield enough to clients.** It gave 5,000 swaps a second while 11% of the reads ran out of time | The census. With the drain over, at 96 nodes, all were answered | Stop moves while a member reports a queue of clients |
| **Cells that need all seven are renewed last**, in spite of 628a9de. Their drivers are the rebooted nodes, which also serve every other zone's renewals, and report no queue until they are 50 ms late | The census at 96, 144 and 2,800 nodes: their number held until the cells with more slack were nearly done | Have a rebooted node refuse offers for cells with slack while it has cells without |

At 96 nodes the restarted ones also began to warm up in mid-renewal, with their cores already full. That was the second reason
for letting the warm-up wait.

Two faults were not planned. After the zone's cut had healed, two machines stayed without links to about half of it for some eight
minutes. And a share that had to look its volumes up from a slow machine started 114 s late. Both runs are reported as they were.

## Rehearsals of 0.3.0

| machines, nodes | what happened | what was done |
| --- | --- | --- |
| 33 of one core, 96 | Old against new code, one run each: after a power cut whole in 95 against about 72 s; at once 1.04 against 0.42 s; a drain 35 against 135 s. The storm's p99 stayed near 25 ms, over a ping's of 5.5 to 7.3 | |
| 264 of one core, 740, with the old code | Live nodes were taken for dead, and renewal had not ended after 320 s. A packet cost about 100 µs outside the JVM. A bad JVM flag cost the run its histories | Players get their CPU weight from the kernel |
| the same | A cut ordered from outside took 3 to 4 s to reach all machines, so a storm began before its rack was gone | Each machine's firewall cuts by the time of day |
| about 250, 2,800 | A run was begun, and no record of it was kept | |
| 28 of one core, 72 | Nearly the same code as the first row's gave a storm's p99 of 7.6 and 6.4 ms, over a ping's of 2.6. The hosts were quiet that day. Pairs of deaths took 10.9, 15.4 and 11.9 s, as so few cores were full | The large run was started at once |

The first and last rows say how much of a tail is the machines'. **So the gain from 51 ms to 9 is not all ours**, and the two were not separated at full size.
The nearest to a like pair is the 242 machines against the later 250, with pings' p99 of 8.2 and 9.4 ms and a third fewer cores: 51 against 29 ms, and 116 against 65 in the worst second.

## A thousand machines

The figures are [below](#the-results-of-030-on-1000-machines), with [their details](#the-runs-of-030-in-detail). Nothing needed changing to start, found or play.

- **We expected the network's idle links to decide the tail**, since above 256 machines it sets them up on demand. Each machine pinged all others to keep them
  open, and a ping's p99 was then 2.6 ms. It was not tried without.
- **One play for six cases** let the senders get ready once. Its price was the clocks' drift over seven minutes, and an error of 15.5 ms. The histories
  verified with an error of 0 as well, so nothing hid in it.
- **One thing broke.** After the power cut, four slow machines held 30,000 cells back, and the last was whole only after 340 s. One stopped answering
  even a shell command, so it has no profile. See [a swamped machine](swamped-machine.md).
- The zone's power cut took 2 s to reach 333 machines and came late, so few writes met it. The later run on 250 had 4 s of writes under its cut.

That later run was to try the rests, and the [drain's new announcements](drained-too-soon.md), at full size. It had half the cores, to save machine time.
Its cells that need all seven were 99% done while 550,000 others were still short. No machine was as slow as those four, so
it shows that the rests do no harm there, and not that they cure.

The last code also played `cuts` and `power` on 100 machines, with 280 nodes. All 3,963 writes with a majority committed, and all 2,433 acknowledged before the power cut were read back.
A ping's p99 was 6.5 to 7 ms there, 90 minutes after the thousand had 2.6: that run had a quiet network, and would most likely have missed its storm's aim on this one.

Left as found:

- `status` lists 40 nodes that are not up, and after a power cut those were 6 dead and 34 rebooted ones. The three silent nodes that mattered were named only further down.
- An idle cluster reports some 4,800 cells queued for repair, with none short and no swap made. That is about the number of scrubbed cells that wait 10 s for a look at their place.

## The runs of 0.3.0 in detail

### On 1,000 machines

The cluster was founded 68 s after the last machine's `up`. Forty machines then created the volumes, each its part in 13 to 43 s.
Draining 487 nodes moved 2,400,000 seats in about 60 s.

- Replacing a node's 5,000 seats took about 0.5 s, after 2 s to find it dead. In two pairs the second node died with only 4 and 10 cells
  of that repair left. In the third the two repairs overlapped.
- The drain was ending as the stale reads began. Their p99 was 29 ms in the first 5 s, and 6 ms later.
- The zone's power went 17 to 19 s into its case, and so met only the last second of the writes.

### On 250 machines

One run at 8f9191b with seed 71833, with 5.6 nodes to a core, against 2.8 on the thousand. `cuts` was not played.
Every history verified, with a clock error of 4.4 ms for `power` and 8.7 ms for the others.

| case | outcome | ping p50, p99 |
| --- | --- | --- |
| `storm` | All granted. Promotes: p50 5.7 ms, **p99 29 ms, p99.9 65 ms, which both miss**, longest 119 ms. Attaches: p99 20 ms, longest 83 ms | 1.8, 9.4 ms |
| `at-once` | All granted, the last in 0.78 s | 2.2, 111 ms |
| `deaths` | Whole in 6.9, 6.9 and 6.4 s, with the second death in mid-repair in the first two. All 30,000 writes committed, the slowest in 0.35 s | 2.0, 11 ms |
| `stale` | All 1,000,000 answered amid the drain, 34% after a redirect: p99 75 ms, longest 0.57 s. All 6,000 promotes granted, p99 54 ms | 1.8, 42 ms |
| `power` | All 25,775 acknowledged writes were read back. 4,221 failed and 4 stayed unknown | 1.8, 21 ms |

The drain slowed from 10,000 swaps a second to 1,500 while the reads lasted. It went on through the power cut, and ended after 6 minutes.

### The machines

In the first run 999 machines had one core, and two or three nodes each. In the second 249 had two cores, and 9 to 14 nodes. One more had 4 cores,
a single node and the census. Each core was an AMD EPYC's, with 4 GiB. The machines were in 66 racks, and also ran the senders of their rack's storage servers.
The nodes had `--replicas 40000 --no-api`.

The network was a mesh of tunnels with a 1,500-byte MTU, set to 2 ms between zones. At 1,000 machines it sets an idle link up anew, so each pinged every
other once in 25 s. Each machine's firewall made the cuts, and a power cut dropped unsynced writes. Syncs were not slowed, and are quoted at under 1 ms.
Such machines differ in speed by a factor of 2, and from day to day.

| limit | the machines' part | Tidepool's part |
| --- | --- | --- |
| The storm's p99 | A promote needs one or two round trips. On 250 machines one ping's p99 was already 9.4 ms, and the storm's zone 35 to 55% busy | All nodes hear of the rack in the storm's second to fourth seconds, and recount their cells. The p99 was then 10 to 12 ms on 1,000 machines, against 8 to 9 otherwise. On 250 it was up to 65, against 10 to 20 |
| `at-once` | Senders, nodes and tunnels share the cores, and the pings' p99 shows their queue. On 250 machines the p99 of senders' lateness was 0.25 s | The work of 60,000 rounds |
| `stale` on 250 machines | The zone's cores were about 75% busy, and the hosts took 9 to 15% more | The drain yields, but does not stop |
| A healed rack | | Its deposed primaries' checks were all refused. Their p99 was 20 ms on 1,000 machines, but 0.43 s on 250, where the longest took 1.06 s. That was not traced |

## A zone's renewal in 0.3.0

That release renewed each of a rebooted zone's 4,600,000 or so seats, in 1,070,000 cells. [Witnesses](reboots.md) have replaced this.

| from the restart | 1,000 machines | 250 machines, beside a drain |
| --- | --- | --- |
| under 20,000 cells need all seven | 130 s | 140 s |
| 96% of the zone's cells are whole | 105 s | 185 s |
| all are whole | 340 s | 205 s |
| reads after 65 to 80 s: p99, longest | 1.3 s, 2.4 s | 0.34 s, 0.85 s |

On 1,000 machines, four were about twice as slow as the rest, and repair swamped them. For over three minutes the last one's nodes kept falling silent,
and `status` showed some 6,000 cells without a quorum.

## The results of 0.3.0 on 1,000 machines

The cases were played in this order on one cluster, at b4fa15b (0.3.0) with seed 60106. Each row is one run. Pings are within a zone,
where most quorums lie, and from the time of the case's promotes if it has any. Between zones the median was 1.1 ms more.

| case | aim | outcome | ping p50, p99 |
| --- | --- | --- | --- |
| `storm` | all granted, p99 10 ms, p99.9 50 ms, none over 1 s | All 60,000 promotes granted: p50 3.6 ms, **p99 9.2 ms, p99.9 15 ms**, longest 40 ms. All attaches too: p99 8.1 ms, longest 58 ms | 1.0, 2.6 ms |
| `at-once` | cleared in 1 s | All 60,000 granted, **the last in 0.45 s** | 1.1, 50 ms |
| `storm-again` | as `storm` | All granted. Promotes: p50 3.3 ms, **p99 7.2 ms, p99.9 9.9 ms**, longest 49 ms. Attaches: p99 7.8 ms, longest 61 ms | 1.0, 2.3 ms |
| `deaths` | whole in 15 s, every write commits | Three pairs were **whole 5.9, 6.4 and 5.0 s** after the first kill. All 30,000 writes committed, the slowest in 0.22 s | 1.0, 2.5 ms |
| `cuts` | whoever reaches a majority commits | **All 38,338 writes that reached one** committed during their cut, and none of the 9,662 others. Both copies committed in all 14,325 connected pairs | 1.0, 2.4 ms |
| `stale` | all answered, none wrongly | **All 1,000,000 reads answered**, 93% after a redirect: p99 9.0 ms, longest 178 ms. All 6,000 promotes granted, p99 11 ms | 1.0, 4.0 ms |
| `power` | nothing acknowledged is lost | **All 29,916 acknowledged writes were read back.** 82 writes failed and 2 stayed unknown | 1.1, 10 ms |

Every history verified with its measured clock error, which was 4.7 ms for `power` and 15.5 ms for the others, and also with none allowed.

The cluster was founded 68 s after the last machine's `up`, and forty machines created the volumes in 13 to 43 s each.

999 machines had one AMD EPYC core, 4 GiB, and two or three nodes each, with `--replicas 40000 --no-api`. They were in 66 racks, and also
ran the senders of their rack's storage servers. The network was a mesh of tunnels with a 1,500-byte MTU, set to 2 ms between zones.
Each machine's firewall made the cuts, and a power cut dropped unsynced writes. Syncs were not slowed, and are quoted at under 1 ms.
Such machines differ in speed by a factor of 2, and from day to day.

| case | at full size |
| --- | --- |
| `storm`, `storm-again` | a rack is cut off; 60,000 promotes in 10 s, then their attaches, over 2,000 other operations a second |
| `at-once` | as many promotes, due at one moment |
| `deaths` | in each of three racks two nodes are killed, 2.4, 2.8 and 0.4 s apart, under writes |
| `cuts` | a mute rack; two racks apart; a zone split in half; a zone cut off |
| `stale` | half of a zone is drained; from 60 s later, 1,000,000 reads in 30 s by locations from before |
| `power` | a rack, then its zone, loses power under writes, and restarts 5 s later; the writes are read back after 70 s more |

## Power cuts under 0.4.0

One run at 14ce9a0, with 36 nodes on 36 virtual machines of 2 cores, and 200,000 volumes. Another machine sent 1,100 promotes and writes a second, and at the end read every write back.
A cut dropped unsynced writes and the mark, and the nodes were started again within 3 s. No operator acted. All 289,014 operations verified.

| case | from the start to a trusted disk: median, longest | to the answer of the last promote that waited | afterwards |
| --- | --- | --- | --- |
| a zone | 3.9, 5.6 s | 5.2 s | whole, with no swap |
| all three zones; two nodes stay down and one is wiped | 4.1, 6.1 s | 7.2 to 8.4 s | every cell commits, and is whole once those two are replaced |
| a zone, and a rack of it again 5 s after the start | 3.9, 8.5 s | 5.6 s | whole 13 s after the rack's return, with no swap |
| a zone's network, and 3 s later its power; two nodes stay down | none: all are unwitnessed | 7.7 s | every cell commits. Renewal beside the two silent nodes takes minutes |

Every promote that was asked after a start was answered. Of those asked before, 97 reached their limit of 10 s. **The aim of 5 s is missed on such machines**, where a node
needs 1.4 s to listen, and then compares 39,000 seats with its partners in cold code.

## Where the advice on sizing comes from

The sources are runs of 0.3.0 and earlier.

| | guide | from |
| --- | --- | --- |
| nodes | 7 × volumes ÷ 5,000, so 2,800 for 2,000,000 | the size for which [repair](../docs/repair.md) has its aim |
| memory | allow 250 MB a node without HTTP | at most 156 MiB resident in the runs above, after taking on a drained node's seats |
| CPU and network, for a storm's p99 of 10 ms | at most 3 nodes to a core, and a ping's p99 under 3 ms | the 1,000 machines. They were 13% busy between cases, pings included, and the storm's zone 20 to 27% |
| CPU, for every other aim | at most 5 or 6 nodes to a core | the 250 machines, which did not play `cuts` |
| CPU, to drain a whole zone | expect minutes, and give more cores if that is too long | draining 487 nodes took about 60 s on the 1,000 machines, and 6 minutes on the 250 |
| CPU, the least | in a small cluster, 15 nodes to a core recovered from a zone's power cut, though live nodes were taken for dead meanwhile | 360 nodes on 24 cores |
| CPU at start | about 6 core-seconds a node, mostly for the warm-up | `--no-rehearsal` skips it, and the first failovers are then slower |
| machines in a rack | at least 2, and 3 is better | a silent rack of one machine is [repaired at once](../docs/repair.md#when-a-node-is-repaired), not waited for |

## The clock error of a split replay

Just before the start, a share asks the clock node for its time 20 times and sets its clock by the quickest
answer. Half of that round trip bounds the error. After the last event it measures again, and adds the drift. `merge` gives
the largest bound of any share, and refuses shares with different starts or no second measurement. The bound assumes that
clocks drift one way during a run, so do not let the clock node's time be stepped back and forth.
