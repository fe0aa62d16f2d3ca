# Tenants are prefixes of names

**Status.** Tokens are built. Credentials are only designed, and wait for leaders to be the default.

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

## Credentials, as designed

A request's 16 bytes of claims have no room for a prefix.

| option | verdict |
| --- | --- |
| Make the holder's label the prefix | All of a tenant's hosts would be one holder, to revoke and to name in `writers` |
| Send the prefix itself | Up to 128 bytes in each packet |
| **8 more bytes: the prefix's length, and 56 bits of its hash** | Chosen. A new flag in the header announces them, and the secret covers them. A node of 0.8.0 drops such packets |

A node hashes that many bytes of a volume's name. Someone who picks a name so that it collides shows only their own volume.

Every method is closed to such a credential unless it is marked. The marked ones do this:

| method | check |
| --- | --- |
| A leader's question | The cell's name, before the request joins others for that cell. A stranger is declined, as if the node were no member |
| A watch | Each cell's name |
| A catalog look-up, refresh or burial | Each name. The answer holds no other |
| Carrying a parcel | None. It is sealed, and only callers that passed the first check are given any |
| Pings, the list of nodes, a server's address, the time, pair keys | None. They name no volume |

That rests on one invariant, which the leader keeps today: **a report or a parcel holds one cell only.** The bundles that members exchange for many cells are never ferried.
A parcel does show the claims and hosts of that cell's other callers.

The calls by which a caller proposes for itself stay closed. They return whole states, and each would need its own check. So a bound credential works only through leaders, and is issued only from level 7.

## What is left

1. Build the above.
2. Then have `credential issue reader` and `token reader` require `--prefix`, with `''` for every volume, as a provisioner's token does now. Doing that first would break scripts while only half of them could be bound.
3. A server's credential reads every volume. A deposed server must still learn the record, so show any server the record, and the keys only to one that has a copy.
4. A provisioner has no credential, since a Java client builds new cells itself. That needs `create` to be a call to a node.
