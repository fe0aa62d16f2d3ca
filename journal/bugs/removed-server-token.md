# A revoked token worked at a node that had missed the revocation

**Found by** a model that read the journal's known faults, and then showed it on real processes.

**How it showed.** n1 was paused while a server was removed and its name added again. When n1 went on, the old token read a key and won up to 20 of 20 promotes.

**Cause.** The gateway judged a token by its own roster, and then acted under the cluster key. [Bars](../bars.md#revocation) held that only leases could cure that. That was wrong:
a request needs a majority of its cell anyway, so that majority can be asked.

| Option | Trouble |
| --- | --- |
| Exit with 4 while a node is silent | The token works all the same |
| Every request carries the token's claims | One round of the gateway serves many callers, and nodes of 0.5.0 read no added field |
| A driver for each server, under a credential that the gateway makes | 40,000 route caches on a node, and drivers that outbid each other |
| **The gateway first asks the members what they know of that server** | Chosen |

We reasoned about the first three, and built none.

**Fix.** `TokenCheck` asks the cell's members for the server's two roster entries, merges them, and goes on once four have answered and the token is still good.
A list, `whoami` and a volume that does not exist have no cell, so most of up to 64 nodes must answer. `credential revoke server` now succeeds with up to three silent nodes.

At first any four nodes could pass a list, and four former members could pass for a cell that had left them. Now each member also says whether it is seated and has voted for no move. If fewer than four are, a read finds the cell.

Any four members could also pass it, though three had missed the revocation and the fourth had gone back to an old disk. A model found that by reading, and showed it in simulation.
The check then counted [as a bar's did](bar-leaves-no-room-for-old-disk.md): it takes five answers if one of four is from a node that has yet to compare rosters since a reboot or a wipe. Such a node's seat nearly always needs five anyway. [Two disks that were away](../proof-of-no-revocation.md) defeated that count, and it was replaced.

**What is left.** A member of 0.5.0 cannot say, and counts as a yes. A revocation that most of a cell or of the cluster has missed is not enforced there, and its command exits with 4.

**Cost.** One more round trip and 7 more requests for each call with a server's token, and a read if the gateway has no route. A token cannot list on the small side of a cut. Agents and Java clients pay nothing.

**Test.** `TokenCheckTest`, and `AccessTest.aGatewayThatHearsNoMajorityActsOnNoServersToken`.
