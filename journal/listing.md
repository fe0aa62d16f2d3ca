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
doubt. Now the search names the silent nodes, and each node says whether one of its cells has 4 of them. A cell with all 7 silent has nobody to say so, hence the further
rule that half of each zone must answer. That leaves one gap: all 7 members of one cell silent, while no other cell has lost 4.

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
