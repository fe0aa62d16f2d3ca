# A cell proves its own bars

## The problem

A member that may have missed a bar [merged rosters](proof-of-no-bar.md) until four checked nodes, or most of the cluster, had shown it none. Those could be any nodes.
So two running originals of clones, or old disks on most nodes, misled it from anywhere in the cluster. Its one vote then gave a barred server a copy.
A [revocation](proof-of-no-revocation.md) could miss three nodes, so one disk that went back made a fourth, and a swap could seat them together.

## Options

Only the last was built. The first was modelled, and the others were judged by reasoning.

| Option | Trouble |
| --- | --- |
| One cell numbers all bars | Spin finds two holes: a swap that is decided late, and a disk that goes back and rejoins. Closing them takes a write in every cell |
| A notice names its server | A notice is a receipt, and is gone after 64 writes. Keeping it changes how every caller applies a slot. Only cells with a silent member have one, so a silent node that is seated elsewhere learns nothing |
| The command needs every node | One dead node of 2,800 leaves every bar unconfirmed |
| The command counts every node that ever rebooted | The same, after four reboots |
| The check includes a majority of any one cell | It passes the tests, which have one volume. Among thousands of cells some one has the clones, and would clear all the others |
| **The member hears a majority of the cell in which it is to vote** | Chosen |

## The rules

The [assumptions](../docs/assumptions.md#nodes-do-not-go-back-in-time) already allow a cell only one old disk. So the rules make each bar and revocation rest on that, and not on the rest of the cluster.

| Rule | What it ends |
| --- | --- |
| After a start, a notice or a new seat, a member votes for an attach only once it has pulled the rosters of three other members of that cell (`CellCheck`) | Originals and old disks outside the cell, however many |
| The search of a bar has each disk with seats save the bar, as that of a revocation does | A node that changes disks while the command runs |
| A revocation or removal succeeds only if at most two nodes are silent | A disk that goes back later, with or without swaps. Two silent members and one old disk are no quorum |
| An answer about a token names its run, and counts as checked only if the gateway knows of no later one. A node whose name has had another incarnation checks again | Originals that speak for a call with no cell |

The earlier objection to the first rule was three pulls for each new seat. They are made only when an attach comes, and one pull serves every cell that the two nodes share and that was in doubt by then.
The pulls of the cluster-wide check count too. Members that cannot reach each other still take the words that a caller carries.

The cluster-wide check stays. It is what lets a bar miss three nodes, and tokens and watches go by it.

## Wrong guesses

- We expected to need a new stored form. No message changed but for one optional field, and the rules hold at level 5 on each node that has them.
- A node first checked again only if it saw another's incarnation under its name. But a resumed original learns that it is superseded and takes a new incarnation itself, before gossip shows it the clone's. It then passed for the newest run.

## Evidence

`testing/model/cellproof.pml` gives the cluster-wide check no weight at all, and searches a cell of five among six nodes, with swaps and restarts. It has 55,883 states, and catches nine planted faults.
It leaves out words that a caller carries, and tokens. The four expected failures in `MissedBarTest`, `MissedRevocationTest` and `SmallClusterTokenTest` that showed wrong answers now assert the right ones.
`MissedBarTest` also has a silent node that is seated later, and a disk that returns during the bar. None of this ran with clones on real processes.

## Costs

- An attach is deferred for a round trip by each member that has yet to pull from three fellows. After a restart, members now [pull ahead of time](calm-waves.md#attaches-after-a-restart). Promotes do not wait.
- With three nodes silent, `credential revoke` and `remove-server` do their work and exit with 4. They did so before in any cluster where a node had ever rebooted.

## What is left

- Two old disks or originals in one cell defeat a bar or a revocation, as they can a failover. So do three silent members and one old disk, for a bar, if most of the cluster is on old disks too.
- A call with a token and no cell passes if most of the 64 nodes that are asked lack the revocation, and the gateway has not heard of the clones among them.
- A good token for a call with no cell still waits among four restarted nodes, as `SmallClusterTokenTest` expects. They hold just what two silent nodes and two returned disks would after a revocation, so passing it would pass that revoked token too.
