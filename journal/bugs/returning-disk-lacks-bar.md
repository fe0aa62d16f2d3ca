# A disk that was away while its node saved a bar let the server in

**Found by** a model that looked for more faults like [the bar's trust in a rejoined seat](../rejoining.md#why-it-is-safe).

**How it showed.** A node ran on an empty folder while `bar` succeeded. Its real disk was then mounted again, and a caller reached it before gossip did.
It voted to attach the barred server. With three members down, that vote was forced through. No disk was old. In simulation, the original of a clone cast the same vote.

On seven real nodes, 0.6.0 granted that attach, and the fixed build refused it. The empty start needed a folder of its own for marks, as in another container. With a shared one it replaces the mark, and the real disk returns as after a reboot, which defers attaches.

**Cause.** A [notice](silent-node-blocks-bar.md) named only the silent nodes. This node had answered, but from another disk than the one with its seat.

| option | trouble |
| --- | --- |
| A node defers attaches after every start | A paused original does not start, and [attaches hung](../bars.md#a-member-that-came-later) under that rule |
| A notice names every member, or each that ever rebooted | [Attaches hung](renewed-member-defers-attach-after-bar.md) under the first, and the second soon comes to the same |
| The caller goes by what each node says of its own seats | A real disk that has returned may not know of the refill that replaced it |
| **The search names each member that it could not count in full** | Chosen |

We reasoned about the first three, and built none.

**Fix.** Those members get a notice too, three to a write. `unbar` and `credential revoke server` now search even if every node has answered.

**Cost.** Like a bar, those two now exit with 4 while a cell has no quorum, or a node with over 1,000 seats awaits its renewal. In [a soak](../promise-check.md#rejoining-refill-and-swaps), five of six `unbar`s amid faults ended so. We have no such count from before.

**The rest of the kind.** A model read each place that takes a member's lack of a vote for proof.

| place | finding |
| --- | --- |
| Lists, and their check of the catalog | They ignored a vote that a seat had fetched while rejoining. After two old disks in turn, a list lacked a granted attach that a read found. Fixed |
| `what-if`, `delete --force`, and a token's check that its cell has not moved | They ignored such a vote too, and now count it. `what-if` had missed that a volume would lose both copies, and `delete --force` a granted epoch. No test shows harm to a token's check |
| Reads, refusals and folding | They count through `Tally`, which knows of boots, fills and fetched votes |
| Empty shards and watches | They count no member that knows of a boot or a fill |
| Drains and leftovers | They rest on a synced state or on a decision of the catalog |
| `recover` | It already took fetched votes |

**A cell that was half made.** If only the absent disk had a new cell's first state, no member could name that cell, so it got no notice. Another model scripted a creator that stayed paused through the bar, and the server got a copy in simulation.
The search dropped seats with no state only while a node was silent. It now always does, on its first page, and their creators start again. A narrower rule would have to know that a disk is away, and such a seat does not say who else has one.
A creation fails if that happens to it three times. In simulation none of 9,000 did, amid 62 bars and unbars that came up to a second apart.

**What is left.** The commands of 0.6.0 leave no such notice.

**Tests.** `BarAndReturningDiskTest`, `BarAfterRejoinTest`, and on real processes `CredentialsTest.aRevocationIsInDoubtWhileMostMembersRunOnEmptyFolders`.
