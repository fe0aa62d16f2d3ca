# The modules, and how much code there is

## The problem

In 0.4.0 one module of 33,000 lines held the protocol, the replica, the control plane and the node, and a storage server's
client brought all of it. Every node's jar also held the load generator and the verifier. `Node` did not build all of a
node: the server added `NameIndex` and `ClusterClock`, so the simulator ran neither. We also wanted 0.5.0 to have about as
many lines as 0.4.0. **That last aim is missed by 10%.**

## Two jars

The `tidepool` command and the workloads read the same CSV files, so `cli` depended on `workload`.

| option | cost | chosen |
| --- | --- | --- |
| `cli` gets its own reader and exception | About 600 lines twice, and two readers that may disagree about one file | No |
| A small module, `csv`, that both use | One more POM, and 41 lines with the service below | Yes |
| A second main class for replay | Each test and script would have to know which one has a command | No |
| `tidepool-replay.jar` adds its commands as a service, and the launcher picks the jar | The launcher names the seven commands again | Yes |

The second jar has 0.3 MB, beside 24 MB. The gain is not size: a node cannot come to depend on test tools unnoticed, and
`ModulesTest` holds the POMs to that. The nodes of a replay's own test cluster inherit its class path, and so see both jars.
Java packages kept their names, except for the nine classes in `csv`.

## One place builds a node

`Node` now builds the cluster clock. It builds the name index when it is asked to, which the gateway and the fleet simulator
do. A node with no API has no use for the index, which would cost it a look-up for each of its cells.

`Parts`, a record of eight parts of a node, let any class of repair or inspection reach all of them. Each now takes what it uses, which costs 60 lines.

`Freezer` makes discovery stale for tests. It could not leave the node's jar, because a replay's nodes are the real program.
It is now attached from outside, and only where there is a fault board. Before, every node ran its listener on each decision.

We expected these moves to change nothing. They shifted every seeded test's random draws, and the runs that followed showed three old races:

| fault | how it showed | fix |
| --- | --- | --- |
| `remove --lost` left out a volume whose seven members had just died, and called its count exact | 2 of 12 seeds without the clock, and 4 of 12 with it. A second survey was always right | Add the volumes that the catalog has and that no node counted |
| A keyed write joined a poll of the clocks that began before the nodes came back, and failed with it | `RetriesTest`, once on two busy cores. The cause was found by reading | Poll again for that caller |
| `vouch --standing show` could say "off" just after "on" | `CommandsTest`, once | Take the setting to every node, as a bar is |

The draws also matter more than one would like. `CrowdingTest`'s renewal with one slow machine took 190 and 71 simulated seconds
for seeds 21 and 22 before the change, and 116 and 54 after it. That is luck, and no gain.

## A route has one owner

A `Route` is mutable, and holds the ballot that its party keeps for the next slot. `preloaded`, `hold` and `export` passed the
object itself. A program that gave the route of one `Creation` to two clients had two threads share that ballot, in which only
one value may be proposed. No wrong answer was seen. Now all three make a copy, which lacks the ballot.

`internals()` and `submit` with a `Request` left the client's public face, for `ClientInternals` in the server's jar.
`preloaded` and `linkFilter` stay, with `Route` and `LinkFilter`, because the manual of 0.4.0 offered them.

## Asking many nodes

There seemed to be four ways, of which one would do. There are three jobs, so three remain:

- `FanOut` asks each node once, 16 every 2 ms. The commands' five variations now use it. They had sent to all nodes at once, so at
  2,800 nodes a round now takes 0.35 s longer, by that pace.
- `RollCall` fetches pages of up to 64 KiB, so it bounds the requests that are open and not their rate. `SeatSearch` had its own copy of it.
- `SearchRound` repeats one request for as long as a node says that it is busy, and gives a node that is known to be silent one try.

## The lines

These are the lines of Java under `src/main`, without the benchmark and the examples.

| modules | 0.4.0 (`5428508`) | 0.5.0, once `Parts` had gone |
| --- | --- | --- |
| `core`, now `protocol`, `replica`, `control` and `node` | 33,267 | 35,636 |
| `transport` | 3,043 | 3,961 |
| `client` | 1,736 | 2,107 |
| `server` | 7,216 | 8,262 |
| `cli` and `workload`, now also `csv` and `replay` | 14,675 | 15,705 |
| all | 59,937 | 65,671 |
| in a node's jar | 59,937 | 58,470 |
| with the client | 38,046 | 21,177 |

The most came with the staged rollout (700 lines), the calls into C libraries (690), `rpc` (410), the gateway (360) and the client (360).
The code for 0.3.0 programs had gone already, and the warm-ups stay because [paired runs](cheap-node.md) show their gain.

We guessed that much more was dead or stood twice, and looked in two ways:

- **Unused code.** A pass over the compiled classes listed the members that no product class uses. There were 15: ten of the client's
  API, four that only tests call, and one dead method.
- **Repeated code.** A search for runs of three or more equal lines found little logic. What it found was merged: the options of 30
  commands (about 230 lines) and eleven ways to make a daemon thread.

These merges took out about 250 lines, and the changes above put about 150 in. `Compare` and two fields for 0.4.0 peers can go in the next release.
To save thousands we would have to drop a feature, such as listings by server, request keys or the rollout.

## Words

`health` called the nodes that probe a suspect "witnesses", which elsewhere speak for a disk. They are now "peers". A disk's `Finding`
and a member's `Presence` keep their words beside a seat's `Standing`, since `status` and `explain` print them and scripts may read them.
