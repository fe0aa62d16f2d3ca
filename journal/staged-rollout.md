# A rollout in stages

## The problem

The [first rollout](rollout.md) tested each node as it returned, and watched it for 10 s. A release that fails later, or only under load, passed all
that. Its steps were drawn from the whole fleet, so cells in every zone soon had a majority on the new release.

## Where a release goes first

A bad release stops a cell only where it runs on four members. Placement puts two members beside each copy and the rest in their zone, so racks and zones
bound that already. These are computed with the real placement, for 2,800 nodes and 2,000,000 volumes, by the `main` of `StopPlannerTest`:

| after | nodes | cells with a majority on them | cells with any member on them | steps, by node |
| --- | --- | --- | --- | --- |
| two racks | 83 | 0.27% | 13.8% | 16 |
| their zone | 913 | 28% | 43% | 96 |
| a second zone | 1,870 | 72% | 72% | 103 |
| the third | 2,800 | 100% | 100% | 102 |

| option | verdict |
| --- | --- |
| No stages | 116 steps, and nothing bounds a late fault |
| One rack first | It decides only the volumes that have both copies in it, so a fault that needs a quorum of new nodes would mostly wait for the zone |
| Four colours | A quarter of the volumes at risk from the first stage on, 365 steps, and nearly every cell moves |
| **Two racks, their zone, each other zone** | Chosen. 317 steps (387 by machine), and no change to placement |

At `--slack 0` it takes 94 steps, and at `--slack 2` 956. The two racks are of middle size, since the smallest may be a stray machine.

## What a stage is judged by

The plan was to compare failovers' waits between zones. That cannot work: a client reports its waits to a random node, so every zone shows the same.
It would also be late, since clients feel nothing until a cell has four bad members. So three signs are used, and each covers a gap of the others.

| sign | finds | misses |
| --- | --- | --- |
| Prepares and accepts that a node received, and did not answer | one bad node, while six others still cover for it | a fault below the dispatcher, or a reply that is wrong |
| Failovers that clients timed at over a second, in the whole cluster, against the 15 minutes before | whatever users feel, from any cause | a bad minority. It blames no node |
| The canary's operations, again at the end of the stage | a lasting fault, with no traffic at all | one that comes and goes |

The first costs one increment for each reply. Contained bugs stopped a rollout before, too. They are now compared with the untouched nodes, or an old bug
that strikes everywhere would block every rollout. The limits in docs/rollout.md are judgement, and were not tuned on a fleet.
A stop undoes nothing, since going back is a second rollout that nobody has asked for.

## A release that fails later

`experiments/rollout/bad-release` builds one that stays up, answers pings and passes the canary. Once a node has had 500 requests of
failovers, it answers no more of them. `experiments/rollout/show` rolls it over 24 processes in 3 zones of 4 racks, which shared 2 cores with the load.
Each of 180 volumes had a read and a promote or attach every second. Two racks decide 13% of the cells of so small a cluster, so the figure of under 1% rests on
the table above. Each row is one run, and none is left out.

| the load begins | stopped | unanswered on changed nodes, and on the others | clients' requests that failed |
| --- | --- | --- | --- |
| once both racks have passed their steps | in their watch, 21 s later | 106 of 7,941, and 0 of 39,077 | none of 22,616 |
| the same | in their watch, 21 s later | 134 of 8,058, and 0 of 39,500 | none of 19,374 |
| with the rollout | at step 3, by the canary | | not counted, since `--back` failed: see below |
| with the rollout | after step 2 | 53 of 2,971, and 0 of 68,366 | 134 of 22,753, in all zones. Their cause was not recorded |
| with the rollout | after step 2 | 98 of 3,247, and 3 of 68,908 | 32 of 21,280, in all zones |

Those 32 were all turned away as overloaded in the load's first second, before any node had had its 500 requests. The client and the first new node were
starting on the same two cores. The 134 probably had the same cause. `--back` took 30 to 48 s.

## Partners for the canary

The canary needs the votes of three partners, and took any node that was up. A node of the bad release is up. So in the third row the canary blamed a sound
node, and then failed the same node on the good release, which stopped `--back`. A resumption with a mended release even preferred the bad nodes.

Now a node that was touched and has no pass is no partner, and on the way back no touched node is. A failure takes the pass from the partners too.
With fewer than three nodes out of doubt the canary is left out, and a node only has to return. `experiments/rollout/back-from-all` goes back from a release that fails on every node.

## Resuming and going back

`--resume` knew only which names had passed. It forgot the options, and it watched only the nodes that it had restarted itself, so it skipped a node that had passed and then crashed.
The record now holds the program, the options, the stages, the rates from before, and each node's start time. One review serves both a watch and a resumption,
and whatever it blames loses its pass.

The way back takes silent nodes first, as they may be a cell's majority. A dead machine is one of those, and a shell loop ends at it. So a failed step of silent
nodes is halved until the dead ones stand alone, and those are passed over. That is safe because it stops nothing that runs.
The record also holds the protocol level, and `--back` is refused once that has risen.

The first run of the demonstration stopped at the first node, of the good release too. Members had just begun to veto an attach of an unknown server in
the kept ballot, and the canary's servers are made up. Its attach now takes an ordinary ballot, so the canary does not test the kept one for an attach.

## Reboots

`testing/interop/rollout` takes 9 nodes from 0.4.0 through a crash and `--resume`, `--back` with a dead machine, the upgrade again, and a refused `--back`.
It then reboots them, by deleting each node's mark. That rollout waits for every renewal, and took 65 s, where the upgrade took 55 s. A client of 0.4.0 got all of its 19,300 answers.
