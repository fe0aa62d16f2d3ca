# The roster is gossiped, not agreed

## The problem

Every node needs the list of nodes, the sites of 40,000 storage servers and the locations of up to 16,384 catalog
shards. It needs them at start, when most other nodes may be down, and 300 nodes may share one machine's memory.

The first plan kept the roster in consensus cells. That plan was dropped on reasoning, and not built: a node must know
the roster to find those cells, so it has to store and gossip a copy anyway, and no answer depends on the copy being
right. Node ids are hashes of names, and seats carry their own incarnations. What is left is a map in which the highest
version wins. The price is that two operators who race can each pass the check for clashing labels.

## Decisions

- **Rows are buckets, not entries.** The map is 1,920 packed arrays, which are at once the rows of the store, the leaves
  of a three-level digest tree and the unit of catching up. With 2,800 nodes, 40,000 servers and 16,384 shards the rows
  are 2.1 MB, and the heap of roster and health together is 3.0 MB a node (30 simulated nodes, after a full collection).
- **Small news is pushed, large news is pulled.** More than one page of changes becomes an invitation to pull. Founding
  uses the same path, so the roster spreads from four nodes outwards and not from the seeds.
- **An editor writes even what looks unchanged,** and nodes answer with any later entry that they hold. Without clocks, an
  editor that read a stale copy would otherwise pick a version that loses, and confirm a change that never shows.

## What was tried

All figures are simulated time, at 0.1 to 1 ms a hop, with no CPU or sync cost.

Whom to push to, at 300 nodes, one seed:

| targets | all ready after founding | one change everywhere |
| --- | --- | --- |
| 4 random | 3.66 s | 0.46 s |
| 3 random and the next node by id | 0.35 s | 0.13 s |
| **5 random and the next node by id** | 0.29 s | 0.11 s |

Random targets always skip a few nodes, which then wait for a digest comparison. The next node by id closes that gap,
unless it has just died. So the hard case is a dead zone, with a third of all targets dead and not yet known to be.
Time until every node knows of every death, at 300 nodes, over 20 seeds:

| random targets | one more comparison after a burst | mean | worst | messages a node |
| --- | --- | --- | --- | --- |
| 3 | no | 3.75 s | 4.28 s | 223 |
| 3 | yes | 3.53 s | 4.07 s | 219 |
| 5 | no | 3.46 s | 4.04 s | 257 |
| **5** | **yes** | 3.21 s | 3.48 s | 255 |
| 8 | no | 3.15 s | 3.64 s | 314 |

## Wrong guesses

- I expected seeds to be hot while shipping the roster, and limited each node to six newcomers a second. Lifting the limit
  at 300 nodes raised the busiest node's share only from 0.96 to 1.12 MB, as invitations outrun the newcomers' own asking.
  The limit stays for many empty nodes that join a founded cluster, which was not measured.
- The seeds were hot somewhere else: before the founding, 2,800 waiting nodes made one seed send 9,871 replies in 5 s.
  With a pause that doubles up to 5 s, it is 3,787 in the first 5 s. This load still grows with the cluster, until founding.
- Not pushing to silent nodes looked like a pure saving. After a ragged cut healed, each side had called the other
  silent, so corrections had nobody to go to, and the cluster had not recovered 10 s later in any of 8 seeds. Silence is
  now only a preference.

[Later figures](benchmark-history.md#gossip-and-failure-detection) are with the other past runs.

## A client that did not find four moved nodes

`UpkeepTest` failed once on processes: 4 of 7 nodes had new addresses, and a read found no majority for 10 s. The first
guess was that a failed fetch of the node list put off the next by 2 s. That was mended without reproducing anything.

`MovedNodesTest` now plays it in simulated time: four nodes move, and the client reads. Over 5,000 seeds:

| client | median wait | unanswered after 10 s |
| --- | --- | --- |
| as it failed | 3.9 s | 560 |
| with the first guess mended | 3.9 s | 429 |
| and a fetch that passes on after 50 ms, not 650 | 3.0 s | 151 |
| or, in place of that, a fetch whenever a cell is silent | 2.0 s | 16 |
| **both** | 1.6 s | 0; the longest wait was 1.9 s |

So the first guess was a quarter of it, and the second, the slow fetch, was not all of the rest. The client doubted its
addresses only after the catalog had failed it, and a surviving member's stale answer was checked one time in four.
Three reachable members could keep that up for the whole 10 s. A doubt costs one small exchange every 2 s at most, so it
now waits for no evidence. Only the first exchange of a fetch is hedged: a whole roster is 2 MB, and comes from one node.

## Simulated cost before 0.4.0

Simulated, with one seed, 0.1 to 1 ms a hop, and no CPU or sync time. Bytes are payload, without packet headers. Traffic is
the mean that each node sends.

| nodes | 36 | 300 | 2,800 |
| --- | --- | --- | --- |
| racks, servers, shards | 9, 600, 64 | 30, 4,000, 512 | 66, 40,000, 4,096 |
| idle: messages, bytes, wake-ups a second | 5.8, 100, 8.7 | 5.8, 100, 8.7 | 5.8, 100, 8.7 |
| from founding until all are ready | 0.13 s | 0.29 s | 0.76 s |
| sent meanwhile: mean, busiest node | 39 kB, 143 kB | 0.2 MB, 1.0 MB | 2.4 MB, 10.9 MB |
| a change reaches all | 0.07 s | 0.11 s | 0.15 s |
| all know of a killed node: mean, worst of 10 | 2.0 s, 2.2 s | 2.0 s, 2.1 s | 2.0 s, 2.4 s |
| all know that it is back: mean | 0.9 s | 0.9 s | 1.0 s |
| all know of a dead rack | 2.4 s, 1.3 kB | 2.9 s, 1.9 kB | 3.0 s, 4.1 kB |
| all know of a dead zone | 3.0 s, 3.3 kB | 3.4 s, 9.6 kB | 3.8 s, 69 kB |

To repeat a column, run `dev.tidepool.health.GossipAtScale` from core's test classes, with the nodes, racks, servers and
shards as its arguments. The last one takes several minutes, and was run with `-Xmx20g`.
