# Going to many machines

The plan was 30 machines, 100, then 2,800 nodes on 252 and on 1,000. The tools were first tried in 30 network namespaces on
one overloaded machine, which finds bugs and says little about speed. Virtual machines came later, and only as many as could
be had at the time. The most was 242, and no time was left to try 1,000.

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

The figures are in [docs/scale.md](../docs/scale.md). Starting 2,800 nodes, founding and creation needed no change. The
machines came in two sizes, so racks were given machines, and machines nodes, in proportion to their cores. Each rack's servers were
still dealt evenly, which put as many senders on 2 cores as on 6. That made `at-once` and `stale` worse than they need be.

Four things showed that no smaller run had. None is fixed.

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
