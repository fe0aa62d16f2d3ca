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

## Details as of 0.9.0

The manual has the rest.

### Misplaced cells

A cell can be whole and yet badly [placed](../docs/placement.md). `status` and `tidepool_cells_misplaced` count four kinds, by the members' labels. Only `machine` makes `status` exit with 5, and only in a cluster of three machines or more, where it can be mended.

| `flaw` | the cell has |
| --- | --- |
| `machine` | four members on one machine |
| `rack`, `zone` | four members in one rack or zone, unless that also holds all of the volume's copies, or every node |
| `far` | fewer than four members in the zones of its volume's two copies, or none in the zone of its only copy |

Misplaced cells are normal for some seconds after an attach or a change of labels. In a cluster of only two zones, `zone` always counts the catalog's shards and the volumes that span both zones.
The metric is one scrape behind, and is not updated during repair or a storm.

`status` also names each node that has over 500 seats and over twice the mean, and places that go by several names. Those are zones, racks and machines whose names differ only in case, and machines whose nodes share a host other than `127.0.0.1`, unless they listen elsewhere by `--bind`. `what-if` counts a stop of one such name as a stop of all.

### Lossy links

Each node counts the pings that it had to send again because a datagram was lost. If a node loses about 5% to each of the nodes that it pings, `status` names that node, and `tidepool_link_loss_ratio` gives the share.
From 10%, `status` exits with 5. The node keeps its seats. If a rack's uplink is lossy, all the rack's nodes are named. Loss on the path between just two nodes is not reported.

### Lost cells

A cell is lost if it has fewer than 4 seats on nodes that answer or might answer again. Its members and the catalog are asked before it is reported as lost. A lost cell needs a [recovery](../docs/disasters.md#cells-have-lost-their-majority-for-good).

A cell with no seat left has no member to count it. So one member of each catalog shard checks that each of the shard's volumes has a seat somewhere.
That check runs once an hour, at once for `status`, and 10 to 40 s after a node dies or returns, or later if repair is busy. It also follows a `delete --force`, and runs every minute while a `recover` is unfinished.
It does not run on a node that is cut off. It also misses the volumes of a shard that has lost its own majority, but that shard is reported.

### Volumes with one copy

`status` and the page count the volumes whose record has no secondary, and the JSON has them as `one_copy`. They do not change the exit code. `TidepoolVolumeHasOneCopy` fires once a volume has had one copy for an hour.

A dead secondary counts only once its primary has dropped it. `list --one-copy` is exact, but the count and the ages are estimates:

- One member of each cell counts the volume, from its own row. That member can miss a promote until its next scrub, and an attach for a minute.
- A volume's age counts from the first `status` or scrape that saw its current epoch. The age starts again if the counting member restarts, or another member takes its place.
- A node repeats its last count during a wave of failovers.
- The metric is one scrape behind if scrapes are under two minutes apart. Nodes count at different moments, so the sum can be too high or too low until the second scrape after cells have moved, or a node has died or returned.

### Explain and what-if

`tidepool explain VOLUME` lists the cell's members, and says why it can or cannot commit. It needs one member of the name's catalog shard.
Without a quorum it marks the record as "last known".

`tidepool what-if rack:r7` has the nodes judge their cells as if that rack were stopped, on top of all that is down already. It exits with 0 only if:

- every volume keeps a copy;
- every cell keeps a quorum, and with `--keep-slack` can also lose one more member;
- most nodes answered;
- the members counted as many volumes as the catalog lists.

A node counts as down if it is cut off, is still asking its witnesses, has [no heap left to catch up](../docs/capacity.md#limits) or has waited a second for its disk.
`rollout` and `remove --lost` count the same way. A quarantined replica does not vote, so stopping it costs its cell no slack. For `remove --lost`, a node with such a replica counts as down.

Stopping a rack or zone stops its storage servers too, but stopping a node or machine stops none. Tidepool does not watch storage servers, so it knows of a dead one only through the failovers that followed.
A copy on a barred or removed server does not count.

If one member finds that a volume would lose its last copy or its quorum, the stop is judged unsafe unless the other members disprove it. Such a cell may be counted twice.
A cell that an interrupted `create` or `restore` left behind can count as a volume.

### History, actions and slow promotes

- **History.** A change's time is that of its first vote, by the voting member's clock. If no vote is on record, the time reads `by TIME`. An extra row marks where changes may be missing. Writes of keys are left out.
  A change that came through a node's HTTP or gRPC port shows `a node` as its caller, and a second table names the operator. An agent shows as its server only if it has a credential, and not the cluster file.
- **Actions.** A command tells the seeds when it begins and when it ends, so a command that still runs or was killed shows `begun`. `promote` reports only its end. If no seed answers, the command runs anyway and says so.
  The user is the login name that the command reports. A call with a token is logged by the node that answers it.
  Keys and values are never logged. Neither are commands that only look, commands that start and stop processes, or a Java program's calls.
- **Slow promotes.** Every 5 s, a client, agent or node logs its 16 slowest promotes, counts the rest, and sends the result to one node to keep.
  `no reply` means that the member had not replied when the round ended. Any time before the first round was spent looking up the cell.

A node keeps `changes.log`, `actions.log` and `slow.log` in `history/` in its data folder, as tab-separated text. Actions go to its standard error too.
In `changes.log`, only a `decided` line proves a change. For a promote, that line can come long after the `voted` line.
