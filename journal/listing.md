# Listing volumes

## The problem

A server that lost its disk must learn its 100 volumes among 2,000,000 within a second. The catalog knows only names. Records live in the cells, and
for 12 to 24 s after a promote not even there: the members hold just the vote.

## Options

| Option | Trouble |
| --- | --- |
| Read every volume | 2,000,000 reads for each question |
| Keep records in the catalog | Each failover becomes a shard write, and the answer lags by the announcement and more |
| An index by server on each node | It must follow each vote, on the path of a promote, and takes memory for every replica for a rare question |
| Ask only the nodes of the server's rack | After an attach the cell is elsewhere until repair moves it, and a dead rack is when the question comes |
| **Every node passes over its votes and states, and each candidate is then read** | Chosen. It costs nothing until somebody asks |

Only the last was built. A granted change is on 4 members, as a vote or as a state, so some node names the volume unless 4 of its members are silent. The
read removes what stale members and cells that never got their name add, and makes each record linearizable. A list with no condition takes its
names from the catalog instead, because a pass for each of 2,000 pages would be quadratic. Reads use a driver of their own, or they would push a gateway's routes out of its cache.

**Knowing that it is complete.** The first rule was "at most 3 silent nodes". A large cluster always has more, mostly long dead and without seats, so every list would have been in
doubt. Now the search names the silent nodes, and each node says whether one of its cells has 4 of them. [Bars](bars.md#complete-lists) has what that took for wiped and former members.

## Measured

By `experiments/inventory`: 2,000,000 volumes and 40,000 servers on 36 node processes with 390,000 replicas each, on one machine of 32 AMD EPYC cores that other work
kept at a load of 60 to 100. The client is a new JVM. CPU is that of all nodes, less their idle use, over 26 searches and their reads.

| Rows are parsed | A server's volumes, 20 calls: median, first call | CPU for a search |
| --- | --- | --- |
| with `WireReader` | 880 ms, 1,627 ms | 9 s |
| **by offsets** | 280 ms, 615 ms | 4 s |

We had guessed 100 ns a row, and it was 640. Nodes run without the optimizing compiler, so each small call is paid for. It is now about 280 ns. The two runs are twenty minutes apart, on a
machine whose load varied.

A page of 1,000 took 110 to 170 ms with no condition, and 440 to 650 ms for volumes with one copy, of which there were 660,000. `tidepool list --server` took 1.3 s, the JVM's start included.
With two racks dead, a server's list took 520 to 840 ms, or up to 3.3 s if its own cells had lost their majority. Every search said that it was incomplete, and those
volumes came with no record. In the first minute after all nodes had restarted, lists took 0.5 to 2 s, and one had 28 volumes unread before any read had timed out. We took that for
a refusal with a hint, and reads now obey hints. That change was not measured.

A fleet of 2,800 nodes has 5,000 rows on each, so there the cost is in asking them all. That was not measured either.

## A cell that no node shows

Members judge their own cells, so a cell with no row on any answering node was judged by nobody. The catalog doubted a location with four silent nodes, and half of each zone had to answer.
A test wiped four members and silenced three: the list was complete without the volume, and `bar` succeeded. Reading then gave more of the kind, and `CoverageTest` has each:

- All seven members are wiped, or the others are removed, which did not count as silent.
- The volume's shard is lost too, so nobody reads its location.
- The survivors have not heard of the wipes, and take the cell for whole. "Seven answers are a quorum" held only for three lost disks.
- A former member has dropped its pointer by the rule of 0.4.0.

| Option | Trouble |
| --- | --- |
| Incarnations in the catalog's locations | A new form that clients of 0.4.0 read, shards larger by half, and 2,000,000 old entries to rewrite. Each reboot outdates a node's entries |
| A sum of the cells in the catalog, against one of those on the nodes | Each cell must be counted once. Every move, creation and leftover spoils the sum, and a wrong sum names no volume |
| A wiped node says so, until it has compared itself with the catalog | A location that is written after the comparison escapes it. No node of 0.4.0 knows whether it was ever wiped |
| The audit that `status` uses | One member makes it, from a state that may be behind. It goes by the failure detector, and not by who answered the search |
| Ask a member of each cell in every search | By estimate 2,000,000 messages among 2,800 nodes, each time |
| **The same, but remember who answered** | Chosen. No stored form changes, and nothing runs until somebody lists |

Only the last was built. Each member of a shard finds a *holder* for each volume in it: a node that has a row of at least the location's generation. It remembers the holder's incarnation, at 12 bytes a volume.
A volume with no holder is doubtful, and the asker reads it. Three checks make that a proof:

1. **Each shard is checked by a quorum of one membership**, so some member knows of each creation and move. This replaces the rule about zones. For a shard that falls short the asker makes a read, which brings its members level or fails, and then searches again.
2. **The holder's row is judged as before.** Take the newest row on any answering node. If its generation has ended and its seats still make a quorum, one of them shows that, or has dropped its pointer.
   Every release drops a pointer only after the catalog has a later location, and then the holder has a newer row.
3. **Incarnations are confirmed.** Each answer has a digest of the seats that its roster takes for proven, and the asker compares it with what the disks say. [We had rejected a digest](bars.md#a-wipe-that-the-others-had-not-heard-of), since any restart would spoil a search.
   Now a difference costs one more round, in which nodes name every assumption.

The price is that a shard with no quorum makes lists incomplete, and that a node's first search after a start is dearer. All seven members check, as one alone would need a linearizable read of each shard in each search.
Nodes of 0.4.0 cannot say what they hold. They are believed while every node answers, or no agent could list its volumes during an upgrade.

**A fault that the measurement found.** A node that the last search had not heard got one request and 100 ms. After one search that heard nobody, all nodes were such, a pass took longer, and 20 lists in a row were incomplete on a healthy cluster.
A node that finds itself named as silent now says at once that it is at work.

On 27 real nodes we stopped a cell's seven members and wiped four, and then all. `list` exited with 5 and `bar` with 4. They named a lost shard, and after `recover catalog` the list named the volume. After `recover volumes` it was complete.

**Measured.** 500,000 volumes on 24 node processes that shared 3 cores, on a machine at a load of 90. That is three times the rows for each core of the runs above, and we did not run 2,000,000.
One client made 20 lists of a server's volumes, about a minute after all nodes had restarted, and 20 more with a rack of two nodes stopped and repair off. One run each, and the second row is a later build with other changes too.

| | First list | Second | Median of the other 18 | Rack stopped: first | Median of the last 18 |
| --- | --- | --- | --- | --- | --- |
| Before | 3.4 s | 1.5 s | 1.3 s | incomplete after 5.8 s | 2.0 s |
| With holders | incomplete after 5.1 s | 4.3 s | 0.9 s | 4.9 s | 1.8 s |

Finding the holders cost about 5 µs for each volume and member, in code that had not run before, which is some eight later searches. On cores this crowded that outlasts the 5 s that a search gets, so the first list after a restart of all nodes must be repeated.
Finding them at each start would avoid that, but would take CPU from a cluster that is recovering. While repair filled the cores, lists took 2 to 6 s, and four in a row were incomplete because live nodes answered too late. We have no earlier figure for that case.
