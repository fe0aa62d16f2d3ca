# A credential for each storage server

## The problem

The Java client drives Paxos itself, and so had the cluster key. Each of 40,000 servers could change any volume, make an operator's
token and pose as a node. Tokens were narrower but go through a node's driver, which answered 0 of 200 promotes when nodes could not
reach each other. So the fast path needed an identity, with no handshake, that members enforce against a client that lies.

## The form

| option | why not, or why |
| --- | --- |
| Certificates and signatures | A signature check costs many times a whole request, or else needs a handshake |
| A key for each server, in the roster | 40,000 secrets to gossip and store, and a node that lacks one refuses a failover |
| A derived secret, with the name in each packet | Up to 128 bytes, so the room in a packet would vary by sender |
| **A derived secret, with the name's hash in each packet** | 16 fixed bytes. The roster already refuses two servers with one hash, and gives the name back for `status` |

The table of sessions is keyed by the session *and* the claims. With the session alone, a server could leave its own key in the table, and
then send a packet with no claims under it. Mixing the claims into the session id fails the same way, since the sender chooses the id.
Replies keep the claims in memory for a like reason: two callers with one session id and address must never share a packet.

Revocation is a generation number in the roster, not a time, so no clock can spoil it. Self-renewal was rejected at first ([and later built](credential-renewal.md)): a stolen credential
would never end, and would outlive the rotation of a leaked key. Expiry uses the nodes' median time, and doubts a jump ahead for an hour.

## What a member believes

A driver sends ballots, values, decisions and whole states, and can forge each. Proving them all would take signed votes and certificates of
quorums, which is Byzantine agreement, with a signature in every reply. A server that holds a volume can already destroy its data, so we
protect everything else: other volumes, the cell's seats, and the node.

- **Outsiders are answered as readers**, not turned away, since a deposed server must learn that it is deposed.
- **A holder may propose its peer's actions too.** It must finish a dead primary's open `put` on the failover path, and a rule against
  it would protect nothing while it can carry a state.
- **Numbers need bounds, and fixed ones do not work.** A rogue that takes the highest allowed ballot blocks its peer even after it is revoked.
  A bound relative to the member's own promise lets it raise three members out of reach of the other four. So the ceiling rises with the time of day,
  from far above any sound ballot. Slots and epochs are bounded by their step from the member's own state.
- **A former member names nobody.** Its record never changes again, so it would have let every former holder forge a state there.

### Members that are behind

The first design gave each copy a ticket at its `attach`. It misses three cases: the attach is only a vote so far, and its sender is dead;
the member missed a change of seats; repair left a change of seats open, which the server must finish but may not invent.
Having the member ask its partners covers those, but needs nodes to reach each other, which is the case that the client is for.

So a member signs its state and vote on request, and the caller takes that to the members that doubt it. Any majority includes a member
that voted for the attach, so the word can be had whenever the failover could. Nothing is signed on the usual path, and nothing is stored.
An attested vote is kept apart from the pledge. Storing it as hearsay would have let any reader raise promises.

The first version sent the word and repeated the request at once. Reordering then cost a resend: 356 and 374 ms in two simulated stories.
Repeating the request only when the word is acknowledged brought all four stories under 40 ms.

## Cost

CPU time on Java 17, on a 32-core machine at a load of about 36, so take the differences as rough.

| | tool | cluster key | credential |
| --- | --- | --- | --- |
| expiry and revocation | `PermissionCost`, of 0.8.0 | | 0.03 µs |
| the member's ruling on a prepare; on an accept | `PermissionCost`, 4,000 volumes | | 0.34; 0.26 µs |
| the key of a session that the node has not met | `PacketCost` | 0.39 µs | 0.86 µs |
| hearing and answering a packet of a known session | `PacketCost` | 6.0 µs | 5.8 µs |

The ruling reads the row in place. It decodes the state only for a carried state,
a value that reads keys, or a caller that the record does not name while a vote is open. Half of the warm-up's clients have credentials, so that code is compiled too.

A whole storm showed more than those parts add up to. `bench/run --cases at-once -- --trim --nodes 9 --volumes 60000 --seed 7` ran four times
each way on one commit, with the load generator's credentials on and off, on a machine that others kept at a load of 25 to 84.

| in the order run | cluster key | credentials |
| --- | --- | --- |
| seconds to clear | 0.244, 0.072, 0.077, 0.088 | 0.872, 0.174, 0.097, 0.083 |
| node µs a request | 35, 39, 35, 37 | 54, 42, 39, 43 |
| client µs a promote | 444, 322, 372, 383 | 917, 456, 467, 478 |

The first two pairs overlapped other work of ours. The last two cleared about as fast either way, but credentials took some 13% more of the nodes' CPU and
25% more of the clients'. The storm is small, so compiling may be much of that. The cause was not isolated, and a full-size run on a quiet machine is still owed.

## What the tests found

`RogueCallerTest` sends forged states, decisions, ballots and commands to whole simulated nodes, and compares every stored byte. Its random
holder, over 150 seeds with a member killed halfway, stopped no node and harmed no other volume. It made its own cell's members disagree in 145, and in
8 of those the volume could not be deleted within 10 s.

Three faults showed only on real processes:

- A client that was refused from its start never got the list of nodes, so its calls had nobody to hear the refusal from, and said `no_majority`.
- The cure then gave up at once on an unknown key, which nodes may be two seconds from reading. That word is not authenticated, and now never shortens a call.
- A deposed server's keyed `put` in the current epoch ended as unknown. A keyed write is refused through a slot, which an outsider cannot have.
  But an epoch has one record, so a refusal by the record binds every try.

With agents on credentials, the kernel suite then passed under every cut, and so did `harborline/check`.

## The certificate authority

Name constraints must be chosen before later nodes exist. Guessing a parent domain or a /24 would cover strangers, so the default is exactly the first
nodes' hosts. A node outside them still votes, and serves under the cluster's own name. `openssl verify` refused a certificate that
we made with the authority's key for another domain, and one for another address.

## Removal, and a revocation across a cut

The independent check found that a removed server's credential and token still read every volume. It also revoked a server from the wrong side of a cut between zones.
The command exited with 0, and the server's promote was granted 5 s later.

| option for a removal | outcome |
| --- | --- |
| Nodes refuse whoever the roster lists as removed | It covers earlier removals and those by old clients. But loading an old list of servers would let a discarded machine in again |
| The removal also raises the generation | It outlasts that, and nodes of 0.4.0 honour it for credentials. Both are built |

| a revocation of credentials holds | outcome |
| --- | --- |
| If every node saved it, or all but three | A large fleet often has more nodes down than that, and a dead rack would put every revocation in doubt |
| If the nodes that missed it are a majority of no cell | Chosen. It is the search that `bar` makes, and is skipped for three or fewer |

I guessed that this would do for tokens too, since a node that can reach four members soon hears of the change from them. The check's own case disproved it: one node was
paused and cut off during the revocation, and granted a token's promote just after the cut healed. A gateway acts with a node's rights, so members cannot refuse it.
A gateway that refused all tokens after losing touch would cost failovers, and need a timer. So revoking a server succeeds only if every node saved it, and `in_every_cell`
in its JSON says whether the credentials are shut out already. A removal does not wait for that, since a token of a server with no volumes can only read.
