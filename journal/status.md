# Seeing the cluster

## Counting cells: the asker names the world

Repair already keeps a census, and the first `status` added those up. Reading how it counts showed three faults for an
operator. Each node judges by its own failure detector, so two sides of a cut can both count one cell. A node that is cut
off holds every node, and counts nothing. And a seat that was vouched for looks like a suspect one to every node but its
own, so the census cannot say which vouch is still needed.

So a survey has two rounds. The first finds who answers, and the standing of each node's old seats. The second hands that
one world to all who answered, and each cell is counted by its first voting member. `what-if` is the same scan with more
nodes taken away, which is why it counts what is already down. A test kills a rack, asks about a second, kills that too,
and compares the forecast with the volumes that then really stall.

The price is a scan. It goes 128 rows at a time, and a node keeps its last result until a seat, the roster or the world
changes. The metrics still use the census, which costs nothing to read.

With 3,000 whole simulated nodes a survey took 753 simulated ms, and 2,739 ms with a rack dead. Both counted 5,004 of
5,004 cells. One asker paces its own requests, 16 every 2 ms. A window of open requests was rejected on paper: 1,000
dead nodes would fill it, and each windowful costs a whole timeout. A tree was too: a cut would hide live nodes behind
a dead parent. Neither was measured.

## Cells that nobody holds

Every count came from seats. So when a cell's last seat was wiped it left the counts, the alert ended, and `status` said
"0 have no quorum" with volumes lost. Only the catalog still knows of such a cell.

| option | verdict |
| --- | --- |
| The asker lists the catalog, as `recover` does | 2 million entries through one process for each `status` |
| Prometheus compares listed names with counted cells | No state, but scrapes are not simultaneous, a steady stream of deletions looks like a loss, and it names nothing |
| Each node sums names less cells by hash bucket, and the asker opens the buckets in surplus | Built, and dropped in review. It ran only when somebody looked, so no alert could fire. A cell that lost the race for its name cancels a lost one in its bucket. Any move cost every node two more scans, and one 0.1.0 node disabled it |
| One member of each shard looks for a seat of each entry | Kept |

A seat vanishes only when its node changes, so after one whole audit a node looks only at entries that list a changed node. It
asks with the request that `recover` uses, which 0.1.0 answers. The findings are
added to the node's reply to a survey, so no message changed, and the `status` of 0.1.0 shows them too.

Three things could raise a false alarm. A cell that has moved is followed through its former members' pointers. A member whose
copy of the shard is stale reads the shard linearizably before it reports, unless the shard has no quorum. And silence from a
node that is thought to be up proves nothing, so that shard is audited again.

On 14 node processes with 6,386 volumes, a rolling upgrade from 0.1.0 with creations and deletions showed no loss after any of
its 14 steps. Then all seven members of one cell were wiped. The nodes found 88 cells with no seat, and the total stayed at 6,450.

`recover` brought all back, as former members' pointers still had their records. So the wipe was repeated on a new cell. After
`--trust-records` two volumes were left with no trace, and `status` named both. One came back by `--copies`, the other from a backup.

With nobody looking, the metric had all 8 cells of a third wipe after 80 s. In the second it had none after 85 s, though
`status` then found them. The cause was not traced; all 14 nodes shared two cores, and were repairing. With 100,000 seats each, an
idle node took 0.42 to 0.51% of a core, everything included (five spells of 30 s, at 358112b).
A survey of 3,000 simulated nodes takes as long as before. No loss was tried at that size, nor any audit of 2 million volumes.

## Misplaced cells

Every count went by the members' health, so `status` said "All is well" while one rack held four seats of every cell.

| who judges a cell's place | verdict |
| --- | --- |
| Repair's census | It is on the path of every repair, and would have to decode each volume's record and look up its servers |
| A `what-if` for each machine, rack and zone | A thousand surveys |
| The survey's pass, which decodes the record anyway | Chosen. A scrape starts a pass over the rows' heads, only after a change and only on a calm node |

Most cells have a majority in their copies' zone, by design. So a place counts only if the volume has a copy elsewhere.
The exit code of `status` ignores these counts. A cluster of two zones always has some, and its scripts wait for 0.
`drain` and `remove` place 2,000 sample cells with and without the nodes. An exact count would have every node read all its rows before each drain. They warn and go on, since a failing rack has to be drained anyway.

This ran once on 11 node processes, in racks of 4, 4, 2 and 1. The fourth rack's node and one of the third's were drained and removed, with no warning of misplaced cells, and `status` counted none.
`remove --lost` of the third rack's last node warned that more cells would stop with one rack, and `status` then counted all 464.

## One census

We hoped to make inspection a third smaller, by deriving everything from one pass. `Scanner` now has the only loop over the rows. It serves surveys, the count of old seats, the misplaced cells of the metrics, `/readyz` and the proof of a drain.
That saved only some dozens of lines. The bulk is not counting, but the proofs that a count missed nothing, and these answer different questions:

| part | why the others cannot replace it |
| --- | --- |
| `CatalogWatch` | It raises the alert for a cell with no seat while nobody looks. It takes one seat as proof, and a stop needs four |
| The shards' totals | They show a volume that no member counted, as in a move. They name none |
| `ListedSeats` | A drain must read each cell that is listed on its nodes. A count would wait for hours for a stale entry |
| Repair's census, behind `tidepool_cells` | It is kept current for repair anyway. A survey's pass asks other members, so scrapes would add requests in an outage |

A real saving would have to drop one of those promises, or move the judging to the catalog's shards. Neither was tried.

## Lossy links

A late ping and a lost one look the same when the answer to a repeat arrives. So a repeated ping now stays open, and counts as lost only if it gets fewer answers than it had sends. That adds no traffic.
A bad link spoils the pings of its node's three observers too, so blaming the other end of each lossy path would name four nodes. Each node reports its best path, and only the node with the bad link has no good one.
At first that missed the link of a machine or rack if there were only three, as one of the three watched nodes is then on the same side. A path that is nearer than both others is now left out.

## Failover waits come from the client

The client drives the round, so a node sees one vote and its sync. It cannot see the look-up, the retries, or a promote
that reached nobody, and those are the tail. Carrying the wait on the client's next request would fail too, as a volume
may then be idle for months. The client now gathers its waits in a histogram, and sends it to one node 5 to 10 seconds
later, at background priority. The path itself gains two clock readings, and an idle client has no timer.

In one demo run the page showed a median within 10 ms and a p99 within 50 ms, from the 696 reports that had arrived. The
replay's own history of all 1,000 promotes gave 8.44 and 43.24 ms. The machine was shared.

## Ready while cut off

The usual readiness check fails when a node loses the majority of the cluster. Here that would take a whole cut-off zone
out of its load balancer, just when its volumes need it and its cells still have their quorums. Readiness is only the
roster, membership and the disk.

## What looking at it found

- The length of repair's queue is not its progress. The page said "under way" on a healthy cluster, and the log had not
  said that repair had ended a minute after every cell was whole, because routine checks wait in the same queue. Both
  now follow the cells that are short.
- The first `status` on nodes of 100,000 seats called 4 of 14 silent: each first counted its old seats, for longer than the asker
  waits. A node now does that soon after it starts.
- The demo was over within six screenshots, too soon for a person to open the page. Hence `demo --slow`.
- At 2 million cells the largest count wrapped in its column, which no assertion caught.

## What a survey costs

| at 3,000 nodes | figure | method |
| --- | --- | --- |
| a survey, all up | 1.1 s, 159 kB of findings | simulated time and network, whole nodes, 5,000 volumes: `SurveyAtScale 3000 5000` in core's tests |
| with a rack of 50 dead | 3.1 s | the same; 2 s of it is the wait for the silent |
| a whole redraw of the fleet | 32 to 57 ms | five runs of `browser-test/run`, on a shared 32-core machine |

## No count while a zone was silent

On 66 machines, `status` counted between 0 and 35,000 of 134,000 cells in the first 45 s of a zone's power cut, and its headline said that every cell in sight could commit.
Each node's count waits for its audit of the catalog, and the audit asked the silent zone's nodes too, in case they were starting. It asked 16 at a time and gave each a second, which for 933 nodes is a minute.

The audit now asks only nodes that are up, as one that returns starts another audit anyway. With 40 of 120 simulated nodes silent, a survey takes 2.0 s in place of 5.0.
A survey in which some node did not finish counting now says so in its headline.
