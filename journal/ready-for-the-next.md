# Signals that an operator can follow

A model that stress-tested 0.6.0 lost volumes twice by doing what Tidepool said. It gave eight of 12 nodes an empty disk, each once the last
answered 200 on `/readyz`, and lost up to 175 of 8,500 volumes. And it emptied the five slow disks that `status` named, and lost about half of the cells.

## When a node is ready

`/readyz` said that a node could serve calls. Tools read it as "go on with the next". An empty node serves calls at once, while all its cells are a member short.

| option | | |
| --- | --- | --- |
| Ready once the node holds no doubtful seat | An empty node holds none. Having no row is no proof | No |
| Ready once the whole cluster is whole | One dead rack would make every node unready, and each probe would cost a survey | No |
| Ask every node whether one of its cells names a seat that this node no longer has | One datagram and one pass over the table for each node, until the first yes of each run | **Chosen** |

Drains already asked that question, so it gained only a list of the earlier seats that still count. A node that does not answer counts against
readiness, unless it is known to be down and most nodes answered. Nothing is asked unless somebody probes, so metrics and `/servingz` cost nothing.

The price is that `/readyz` no longer suits a load balancer: after a power cut that needs a vouch, it would take every node out. The old meaning moved to `/servingz`.
We changed the meaning of the old path and not the new one, since tools probe `/readyz` unasked, and the default must be the safe one.

We thought of saving the yes on disk, so that a plain restart asks nobody. An old disk would bring an old yes back, so it would need a second rule. It was not built.

## Advice that gives up a disk

Every message, alert and runbook that speaks of emptying, deleting or removing was read.

| where | it said | now |
| --- | --- | --- |
| `status`, a failing disk | Restart the node on an empty folder, for any number of nodes | One at a time, after the `what-if` that it prints |
| `status`, a copied folder | An empty folder is as good | Keep it. It may be all that a recovery has |
| `status`, set-aside data | Delete it once every cell is whole | It says "delete" only when its own survey has found that |
| A node, of its data in another folder | Remove that folder | Only if `what-if` agrees |
| A node, of another node's folder | Use an empty one | Use a new one, and do not empty this |
| The runbook for a quarantine | Restart on an empty folder | Follow the runbook for replacing a disk, which is new |
| `remove --lost` | It makes the forecast itself, and refuses | Unchanged |
