# Tenants are prefixes of names

## The problem

A model tried 0.8.0 as a block service would. A new host's credential read another volume's keys, and a provisioner needed an operator's token, which can delete every volume and bar every server.

## What a tenant is

| option | verdict |
| --- | --- |
| A list of readers in each volume's keys | It protects a volume's blocks. But a create, a list and a missing name have no volume to ask |
| A table of tenants in the roster | A node that lacks a row refuses a good caller, and one that missed a change admits a bad one |
| A name's part up to its first `/` | It gives one level, and a new meaning to names that exist |
| **Any prefix, signed into the token or credential** | Chosen. Nodes store nothing, and judge by names alone, so a refusal does not tell what exists |

A bound caller is revoked by its label, like any other. Quotas stay with the block service, so a provisioner can still fill the catalog.

## Tokens

The prefix is a part of the signed text. A node of 0.8.0 takes such a token for none at all, so it need not wait for a protocol level.

Each order must say what names it can *reach*, and one method compares that with the prefix. Orders about the fleet reach everything unless they say otherwise, so a new one is closed to tenants by default.
A list must itself give a prefix under the token's. Narrowing it silently would make a short list look complete.

A provisioner was meant only to create and delete. But after an `unknown` the manual says to read the volume, and a control plane must list what it has made, so it has a reader's rights too.
It writes no key of a volume that exists. That left it no way to give a supervised volume a size, which is why `create` now takes keys. They go into the cell's first state, as a restore's do, and cost no further round.

## Credentials

A request's 16 bytes of claims have no room for a prefix.

| option | verdict |
| --- | --- |
| Make the holder's label the prefix | All of a tenant's hosts would be one holder, to revoke and to name in `writers` |
| 8 more bytes: the prefix's length, and 56 bits of its hash | This was the design. It asked who gains by a *name* that collides, which is nobody. But a tenant may choose its own *prefix*, and one that collides with another's reads all of that tenant. The hash of names is FNV, so that is cheap |
| 16 more bytes, with SHA-256 | Sound. A node then hashes for each request, and still cannot show or search by the prefix |
| **The prefix itself, behind a flag in the header** | Chosen. It is exact, and costs its length and one byte. The secret covers it. It is not encrypted, as the node needs it to find the key |

We had feared for the packet's size, and any of these breaks the limit of 1,232 bytes. So a prefix takes its room from the payload, and such a caller's fragments are that much shorter. No other packet changes.
A node's table of sessions has no room for a prefix either. A bound caller's key is derived for each packet, by two HMACs. No failover comes from such a caller.
A node of 0.8.0 drops a packet with the new flag, and could not derive the secret without it.

Every method is closed to such a credential unless it is marked `withAnyPrefix`. The marked ones do this:

| method | check |
| --- | --- |
| A leader's question, try or ping | The cell's name, before the request joins others for that cell. A stranger is declined, as if the node were no member |
| A watch | Each cell's name, at every notice, since a member may get the cell after the lease began. A stranger's lease gets no notice at a change, or it could time another tenant's failovers |
| A catalog look-up, refresh or burial; a report of a rollback | Each name |
| Carrying a parcel | The cell's name. Only callers that passed the first check are given parcels, but one could hand them on |
| Pair keys | The host's party names the prefix, so the secret covers it, and a supervisor answers it only about volumes there. At first it did not, and two tenants whose hosts had one label reached each other's blocks |
| The list of nodes, a server's address or standing, the time, echoes | None. They name no volume |

That rests on one invariant: **a report or a parcel holds one cell only.** The bundles that members exchange for many cells are never ferried.
A parcel does show the holders and hosts of that cell's other callers. The calls by which a caller of 0.8.0 proposes for itself stay closed.

## A provisioner's credential

It takes the one value of the role's two bits that was never issued. It is revoked under the same name as its tokens, so one command ends both.

| call | how | why not otherwise |
| --- | --- | --- |
| Delete | A try at the cell's leader, like any write | As a call by name to a node, a late datagram could delete the name's next volume |
| Create | A call to a node, with a request key | The client's own creator writes the catalog and reads the whole roster. Without a key, a repeated datagram would answer `exists` for the caller's own volume, or bring back a deleted one |
| List | A call to a node | A search asks every node for rows, and each would need its own check |

A key needs the cluster's time, which a client does not keep. So it first asks a few nodes for that, and the one that answers gets the work. That round trip also finds a living node.
A node says `failed` only of its own try. Another copy of the datagram may still succeed, so the client passes that on as `unknown`.
No cell judges a creation or a list. The node must have caught up with the roster, and three others confirm its time, as for a renewal.

In one run of `experiments/bursts/run`, on seven nodes and four busy cores, a provisioner created 5,000 volumes in 11.0 s, and the cluster file in 6.9 s. They listed 6,100 in 1.6 and 1.4 s, with the command's start.

## What is left

- A server's credential reads every volume. It could be shown only the record of a volume that it has no copy of. But 0.8.0 promises it the keys, and servers are the block service's own machines.
- Nothing bounds the number of a tenant's volumes.
