# A check of tenants, the index and leaders

A model that wrote none of this code tried tenants and lists on real processes, at c0b3f903. It then read the rules of lives, the anchor and leaders against their code.
**It found one way to two primaries in anchored cells, and two leaks of trust on the default path. All three are fixed.** The reading took minutes, so there may be more.

## Two primaries after a disk returns

[Rule 6 of lives](lives.md#the-rules) says that a refill counts only answers that show no vote for a swap. `RefillRound.getsPastSwaps` left such an answer out only if this disk would lack the seat after that swap.
That is the test of 0.8.0, where a swap ends all fills and so gives the seat back to the disk that granted it. In an anchored cell that one disk thus refills from a swap's voters, and its fill lasts all the same.

1. A's disk is taken for lost, and an empty one refills the seat.
2. Four members vote for a swap that names this first fill. Nobody learns of it yet.
3. The first disk returns, and takes the seat back with a second fill.
4. Another proposer finishes the swap, and names the second fill. So both forms are chosen.
5. Three members learn each form, and are cut off from the other three. Each disk in turn makes a quorum, and epoch 2 gets two primaries.

`ReturningDiskSwapTest` stages this. It plants both swaps' votes, and real drivers ask for the promotes. The same story in a cell that is not anchored has one primary, so only the switch brings it about.
In an anchored cell, a refill now leaves out the voters of every swap, and the test fails without that. The model had that rule all along, and so could not find the hole. Nor did 400 seeds of the simulator.

## What else it found

| finding | how it was seen | now |
| --- | --- | --- |
| A tenant's list named another tenant's volume, in the error that says which volume has no quorum. The prefix was checked on the page's names, and not on its doubts | 16 real nodes, of which 4 were killed | Fixed. A list passes over the doubts about other prefixes |
| A server could put its own promote down to an operator in `history`. Members took the callers that an `Accept` names from any sender, though only a leader should name them | `ForgedAskerTest` | Fixed |
| One `create` with `TIDEPOOL_LEADERS=1` anchors its cell for good, in a cluster that runs without the switch. A promote with a credential then gets `no_majority`, as does a read by 0.8.0, while `status` says healthy | 9 real nodes | Gone with [the switch](switch-to-leaders.md#the-upgrade) |
| gRPC for Python 1.84 cannot verify a node by its IP address, as its TLS library has no name constraints of that type. 0.8.0 is the same | Real nodes of both releases | The manual gives the name to use |

**The switch hides less than it seems to.** Nodes serve a leader's methods and read the new fields of messages on both paths, so credentials reach that code today.

## What held

| subject | what was tried |
| --- | --- |
| A bound reader and provisioner | Every call over HTTP and gRPC on another tenant's volume. Over HTTP also missing and near names, the monitoring pages, repeated query fields and made-up cursors |
| The same in mid-upgrade | Each of nine nodes, with two, four and six upgraded. Those of 0.8.0 answer 401, and the others keep to the prefix |
| Lists and `status` | 4,000 volumes on nine nodes, with promotes, attaches and deletions. Ten kinds of list were compared with the answers, after failovers, two deaths, a restart, a third death and a wipe, and at each of those steps of the upgrade. None was wrong, and `status` counted the volumes right |
| A credential that misuses a leader | In simulation, about 5,000 random requests with odd kinds, ids, stamps and actions. Outsiders and readers changed no byte. A holder could not delete or anchor its cell, or act as its peer. The test was not kept |

One list, seconds after two of the nine nodes died under load, failed as incomplete. With no load, about 45 such lists passed on each release, so it is not known whether 0.8.0 does the same.

## Tests that changed after c014c461

None was deleted, and none became weaker on the default path.

| change | verdict |
| --- | --- |
| `Blackout` judges a refilled seat by the disk that holds it | Sound. Only anchored cells are affected, and for a lost machine it asks more than before |
| Through leaders, `KeyedRequestsTest` takes `unknown` for a server with no copy, and skips one case | Weaker, with a cause that the known issues give. No expected failure marks it |
| The planted bug of the refill breaks both kinds of cell at once | A seed need only catch one of them |
| One case of `RogueCallerTest` stays at level 6 | It has no need to: it passes at level 7 |
| CI expects seed 18 of `rivals` to fail through leaders | It keeps its limit, and must fail by that delay. The run ends there, so that seed's later checks are lost |
| The seeds of three planted bugs of leaders were dropped | CI hunts no planted bug with the switch on, so nothing would notice if the simulator stopped catching them |

## What was not checked

Nothing ran on real nodes with the switch on. The reading left out the caller's hedge, most of the refill's rounds and of the models. Agents, `follow`, revoked tenants and reboots were not tried.
