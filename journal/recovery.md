# Recovery: a new cell, an epoch from the clock, and the operator's word on the copies

## The problem

A backup, or the three survivors of a cell, may lack the last failover. Bringing that state back as it is would grant
epochs a second time, and could make a dropped copy primary. And the four "lost" members may come back, as a quorum.
The options below were weighed by reasoning; only the chosen ones were built.

## Reviving the cell, or replacing it

Forcing new seats into the old cell would need a second, unsafe path through the members' code. A replacement needs
none: it is a creation that carries keys, and whose claim buries the old cell in the same write of the shard. Clients
already follow a name to a new cell. A lost shard is replaced likewise, and the roster takes its higher generation.

Survivors are **sealed** with an ordinary install: a state 2⁴⁸ slots ahead, whose seats belong to no incarnation. That
frees their seats and spreads to any member or driver that asks them. It keeps the contents, so an interrupted run can
be repeated. Marking it deleted was the first idea, but the clean-up would then free the name and drop the last keys.

## When is a cell lost?

Not when it is silent: the catalog may name dead nodes while the cell lives on others. Every node of the roster must say
what it holds, and a node is excused only by `remove --lost`. Rebooted seats count as surviving, since `vouch` loses
nothing. A pending vote is applied, because it may be the only trace of a granted promote.

## The old majority

Sealing three members cannot stop four. So a removed node stops voting, its name is never reused, and whoever has heard
of the removal drops its address. What remains is a lost node and a client that have both not heard. Making a starting
node wait for the roster would close part of that, but would put the control plane on the failover path. Rotating the key
closes it for every client that takes the new file.

## How far to jump

"Last known plus a billion" gives the same epoch when one backup is restored twice. A counter of restores dies with the
cluster. The time in microseconds needs no memory, outruns any volume, and stays below 2⁵³ for JSON readers. Its price
is trust in a clock: at first the operator's, and now the median of the nodes'. Tombstones and later volumes are lost with a backup too, so the same number becomes the least first
epoch of every new volume.

## Which copy

No rule on stale data can tell. Naming nobody and letting the first server claim the volume would give it to a dropped
copy that asks first. So the commands only look, until the operator names the copies or explicitly trusts the records.
Even then the saved secondary is left out.

## What the tests on processes found

- A node at a new address told one random seed, once. If that seed had moved too, or was the node itself, nobody learned
  the address: the node was declared down every 3 s, refuted it, and a drain stalled for minutes. A node now sends its own
  entry to any peer whose heartbeat shows another roster.
- Recovery confirmed each rebuilt shard in the roster separately, each time starting with seeds that were dead. The test
  with 64 shards took 236 s. Confirming them together, with fresh seeds, it took 74 s (one run each, on a loaded machine).
- We expected a dropped copy's promote through its old route to be refused. It ends as unknown, rightly: it was sent to
  a cell that can no longer say. The repeat is refused, with the new record.

## Two recoveries at once

The first release only told operators not to. Was that needed? For volumes it is not: a claim is a compare-and-set in the
shard, so one of two replacements loses. A new shard, though, is chosen by nothing but its generation. On 11 processes we held
one `recover catalog` after its first shard, ran a second to its end, created a volume, and let the first go on. It
replaced the second's shards from what it had seen before. The volume was then "no such volume", could be created again
in the same epoch, and both copies' promotes were granted, in epoch 1799161017055321. One try was enough.

| option | why not |
| --- | --- |
| A lock in a cell | The cells are what is lost |
| A roster setting | The last writer wins, so both could think that they hold it |
| A lease on every node | A run that is paused past its lease is the case above. No other answer rests on a timer |
| **A turn from every node, which never expires** | Chosen; the others were not built. A recovery needs every node anyway |

The price is `--take-over` after a killed run. If that word is wrong, the old run stops at its next step, and a shard that
it was just making has the lower generation. What is left is a volume created in that one shard while the new run is
replacing it. Taking the turn also pulls the roster from every node: by reasoning, a second run that read one stale copy
would have taken rebuilt shards for lost, with no overlap at all. The experiment is now part of `RecoveryTest`.

## 50,000 volumes

The tests stop at 400 volumes and 64 shards. At 50,000 and 4,096 the catalog was rebuilt in 40 s, but `recover volumes`
had read only 561 shards after 120 s: it spent a 3 s timeout on every lost cell. It now skips the read if the listed majority
has been removed, and looks in 6 s. Shortening the timeout was the other way, and was not tried: under load it would send
healthy cells to be examined.

That raised the question of what the read protects. A search asks the nodes one after another, so a cell that moves meanwhile
can be missed on its new nodes and then be gone from its old ones. Shards were never read first, so a live one could have been
rebuilt. `SalvageTest` shows it with a drain. A cell now counts as lost only if two searches in a row say so.
