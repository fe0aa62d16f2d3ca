# What the news of a silent rack costs

## The problem

At [2,800 nodes](scale.md#the-full-size) the promotes' p99 was 95 ms in a storm's second and third seconds, and 12.5 ms in the
others. CPU doubled even in zones that had no failovers. That is when all nodes learn that the rack is silent. They learn it
together, so no quorum hides the pause, and three or four of them share a core.

## How it was measured

A simulation of 2,800 nodes counted the messages, and recorded the gossip that some nodes got when a rack of 42 was cut off.
That was replayed to 21 real node processes on 6 cores. Each had the usual flags and warm-up, the whole roster and 5,000
seats. One more process answered for the other 2,779 nodes, and timed about 100 reads a second to each real one. These are
waits for one member on loopback, not promotes. The rig was a throwaway, and is not in the repository.

| a node's work for the news | 0.2.0 | now |
| --- | --- | --- |
| rebuilding its view of the nodes | 11.5 ms, in two tasks of 6 | 4.5 ms, in tasks under 1 |
| rebuilding placement, when it is next needed | 4 to 7 ms in one task | none; it is built once for each list of nodes |
| passes over its table | 24 ms: two, each within about 40 ms | 19 ms: one, in 99 slices over a second |
| judging the diagnoses | 2.9 ms | 1.8 ms |
| gossip messages received, and as many sent | 94, most in 0.5 s | 41, in 1.2 s |
| compiler threads | 100 to 155 ms | 45 to 65 ms |
| collector | about 1 ms | 2 to 3 ms |

The first four rows are from one instrumented run of each. These are three alternating runs of each:

| reads' wait, ms | p99 of the worst half second | p99 of 10 s | p99.9 of 10 s |
| --- | --- | --- | --- |
| 0.2.0 | 67, 154, 54 | 6.2, 17.8, 7.8 | 43, 83, 46 |
| 0.2.0, without the optimizing compiler for HMAC | 66, 72, 152 | 5.7, 15.1, 34.5 | 59, 63, 130 |
| now | 4.5, 4.5, 7.9 | 1.0, 0.7, 3.1 | 5.1, 4.0, 11.0 |

A quiet half second had a p99 of about 0.6 ms. **The loop's work fell only by a quarter, from about 64 to 48 ms.** The gain is from
its shape: the view and a pass used to come back to back, on every node in the same 0.1 s. The changes were not measured apart.

Loopback also makes messages look cheap. On one-core virtual machines a packet cost about 100 µs outside the JVM, which
would make the old gossip some 19 ms for each node, as much as the passes.

## What was changed

| change | why this way |
| --- | --- |
| The view and placement take in only the nodes that changed | They still copy and compare an array with a slot for each node, which takes well under a millisecond. A persistent tree would avoid that, and slow every row of a pass |
| News that only holds nodes is gathered for 1.2 s | Its first few names started a pass that the rest made useless. A death ends the gathering at once |
| A pass that expects no swap is spread over a second | It speeds up on a death, a reboot or a drain, or when it finds a cell in need. Speeding up only on a find was rejected: a death touches about 10 of a node's 5,000 rows |
| Each push in a burst of gossip waits twice as long, up to 160 ms | The first news after a quiet spell is as quick as before. All know of a rack some 0.3 to 0.5 s later |
| Nodes begin their audits of the catalog 10 ms apart | Ten seconds after the news, and so amid the attaches, all asked after the rack's cells at once. This was found by reading, as the rig had no catalog |

An index from each node to its cells would avoid the pass. It was not built: at about 48 bytes a seat it would add a fifth to
the heap, and work to every change of seats.

After the news, the simulation showed no further traffic about the silent rack: 5.8 messages a second, as when idle. Its return costs
about as much gossip, and two spread passes. Returns are not gathered, as a renewal may be waiting for one.

## Wrong guesses

- **Cold repair code.** Compiler threads did use twice the loop's CPU, but mostly to optimize HMAC. Gossip comes from strangers, and each
  needs a key derived. HMAC is now left to the quick compiler, which saved about 90 ms of CPU and, alone, none of the wait.
- **A better drill.** Ten times the volumes, or a second drill with a held rack after the rehearsal, did not reduce the rest of the
  compiling: some 110 small methods, many of them in gossip and the judge. One run each, and neither was kept.
- **Growing batches everywhere.** At 72 nodes they made a dead zone known later than its test allows, in 1 of 40 seeds. The longest wait is
  now a quarter of a millisecond for each node, so up to 80 nodes nothing has changed.

## What still grows with the cluster

- A change to a node's labels or address rebuilds the view, placement and the ring on every node, in tasks of up to 7 ms at 2,800.
  A new role rebuilds the ring.
- Each audit of the catalog looks at the location of every shard, 128 at a time.
- The judge reviews every failed node each 400 ms, which is 900 while a zone is held.
- Every node hears of every death, and passes over its own table for it.

The audits' stagger shrinks with the cluster, though a node's audit does not. On 96 nodes it is one second, and the attaches' p99
was 151 ms in that second, against 18 to 53 in the others.

## The values in 0.5.0

| news | what each node does |
| --- | --- |
| a death, a disk that is not proven, or a drain | passes over its own table at once, 256 rows at a time |
| nodes that are only held | gathers the news for 1.2 s, and then recounts its cells over about a second. A death cuts both short |
| their return | recounts at the same pace, and faster once it finds a cell in need |
| any of these | 10 s later, and 10 ms more for each node before it, [checks its share of the catalog](../docs/monitoring.md#lost-cells) |

So the census shows a silent rack about 4 s after it fell silent. A node takes in changes at most once in 0.5 ms for each node of
the cluster, which is 1.4 s at 2,800. Gossip is passed on after 20 ms. In a burst that wait doubles, up to 0.25 ms for each node
and at most 160 ms.

| | 36 nodes | 300 | 2,800 |
| --- | --- | --- | --- |
| gossip's longest wait in a burst; the first news always waits 20 ms | 20 ms | 75 ms | 160 ms |
| the least time between two updates of a node's view | under 0.1 s | 0.15 s | 1.4 s |
| the nodes begin their audits of the catalog, 10 s after a change, over | 0.4 s | 3 s | 28 s |

A death, a return or a drain updates only those nodes in the view and in placement, but each node still passes over its own table for it.
A change of labels or address rebuilds both whole, in tasks of up to 7 ms at 2,800 nodes.
