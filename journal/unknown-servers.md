# An unknown server is no refusal

## The problem

An attach of a mistyped secondary would drop the real one, so it needs some node's word that the server exists. Release 0.6.0 also tried to prove the opposite, and then refused the attach as `no_such_server`. With a request key that refusal was final.

A gossiped roster cannot give that proof. [Two fixes](bugs/added-server-refused-across-cut.md) confirmed each new server on four of a fixed 64 nodes, and took denials from all but three of those.
Nodes that joined beyond a cut changed the 64, so 84 simulated nodes still refused a server whose addition had been confirmed.

## Options

| option | result |
| --- | --- |
| Agree on servers in a root cell | A "no" becomes exact, but a zone that is cut off can add no server. Not built |
| Introduce a new node to the fixed 64 | It was tried for 0.6.0, and left newcomers unable to vote for attaches |
| Say only what is known | The attach is `not_applied`, since no node in reach knows the server. Chosen |

The caller's remedy is the same under either answer: correct the name, or add the server. The key stays usable, and a mistyped name no longer takes a slot in the cell.
The second upload of each new server went, with the method for denials, the counting of them, and a second look-up that told a barred server from an unknown one.

## What we got wrong on the way

**Asking fewer nodes.** With nothing to prove, we first asked only the members and the seven nodes that hear of a change first. A test then failed: just after a heal, four other nodes were in reach and knew the server.
The answer was harmless but untrue, so a search still asks up to 64 nodes after its first "no".

**Removed servers.** If a removed server counted as unknown, the retry of a granted attach would not reach the cell, and would miss its first answer. A removal is a known fact, so such an attach goes to the members, who veto it as `barred`.

## Costs and limits

- A mistyped name is now a 503, which a generic client retries. Its reason and message name the likely cause.
- A caller of 0.6.0 would still take denials for proof. Nodes give it an answer that proves nothing, so its attach of an unknown server ends as `no_majority` at its timeout.
- The fixed list of 64 nodes (`Keepers`) stays for two other users: the [reservations of bars](late-bars.md), and the check of tokens.
