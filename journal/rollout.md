# Rollouts, and why cells have no colours yet

## The problem

The runbook restarted one node at a time, which is 2,800 steps. Worse, it checked nothing: six healthy members hide one that has come
back broken, so a release that refuses promotes would have looked fine until it held four members of some cell.

## Steps

Rack by rack was the first guess, as a cell has two members in a rack. But a volume with both copies in one rack has four there, and any
rack has over a thousand of those. So the planner reads every cell's members from the catalog, and fills a step greedily while no cell has more than two in it.
On 2,800 nodes with 2 million volumes that is 116 steps of up to about 35 nodes, planned in under a second. The catalog can be stale and knows of no failure,
so each step is then put to the nodes as a `what-if`, and halved until it passes.

## Testing a node

| option | verdict |
| --- | --- |
| Operations on users' volumes | Only reads are harmless, and the majority answers them anyway |
| A listed volume near each node | Placement cannot be aimed at a node, and storage servers would see the volume in their lists |
| **An unlisted cell, of which only four members are asked** | Chosen. The node's own vote is needed for each operation. The nodes already clear away unlisted cells |

The driver computes results itself, so a node that applies decisions wrongly would pass every operation. The test therefore ends by
handing the node the decided state, which it must find equal to its own.

A command that asks for a reboot returns while the old process still answers, and passes every check. So nodes now report when they started.

## What was seen

Nine processes, with a Java client promoting, attaching and writing throughout:

| release | result |
| --- | --- |
| Crashes 6 s after its start | Stopped at the first node, by the soak |
| Refuses promotes | Stopped at the first node: "the secondary's promote that needs its vote gets no answer" |
| Applies a primary's promote as refused | Stopped at the first node, by the comparison of states alone |
| Each of those, `--back` | One step. In all, 9,380 requests and none failed |
| From 0.3.0: the one that refuses, then `--resume` with a good one, then `--back` to 0.3.0 | 1, 5 and 5 steps; 8,600 requests and none failed |

The first run found that the command had not fetched the roster before its first look, so `--back` reported success after no step at all.

## Colours

The idea: a cell takes all its members from nodes of one colour, and a release goes out colour by colour. They are not built.
Their cost was computed with the real placement on the same fleet, by making only one colour's nodes usable for each cell. Colours were dealt in
turn, to machines or to nodes, and each cell drew one at random. The scores are those of [placement](placement.md#scores); the others stayed within 0.25 of the first row.

| colours | zone split | one-way | random links | most seats over the rack's mean | cells with two members on a machine | steps, a colour at a time |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 100 | 100 | 100 | 1.18 | 0% | 115 |
| 2, by machine | 100 | 100 | 100 | 2.22 | 0.8% | 201 |
| 4, by machine | 99.97 | 99.99 | 99.97 | 2.20 | 22% | 326 |
| 8, by machine | 99.50 | 99.67 | 99.16 | 1.96 | 57% | 466 |
| 2, by node | 100 | 100 | 100 | 1.19 | 0% | 209 |
| 4, by node | 99.99 | 100 | 99.99 | 1.31 | 0% | 365 |
| 8, by node | 99.82 | 99.92 | 99.77 | 1.31 | 0% | 528 |

Repair time was not measured. Small racks pay most: one of 10 nodes has 4 machines, so at 4 colours by machine both members beside a copy share one.
By node that goes away, but every machine then has several colours, which helps only where a node has its own installation.
Four colours by node would be the choice: a quarter of the volumes at risk, for three times the steps.

What colours would add is protection from a fault that the checks do not meet. The per-node test already stops the two kinds that they
were meant for at one node, where colours would give up one colour's cells. To add them, `Rollout.choose` needs only to offer the planner one colour's units at a time;
the work is in placement, and in moving an existing cluster's cells.
