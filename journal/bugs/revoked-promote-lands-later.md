# A promote that was sent after a confirmed revocation took effect later

**Found by** a model that tested bars and credentials, on real processes.

**How it showed.** Three of 7 nodes and a secondary's agent were beyond a cut. `credential revoke` of that server exited with 0. The agent then promoted, got "unknown", and was stopped.
After the heal another node stopped, and all 10 volumes went to the revoked server alone.

**Cause.** Each member judges a credential by itself, and [we held](../bars.md#revocation) that one member is no quorum. But a takeover is voted on its first packet, before any quorum has judged the caller.
The three cast that vote, and the first proposer that could not leave them out had to complete it.

| Option | Trouble |
| --- | --- |
| Exit with 4 while any node is silent | In a large cluster one [nearly always is](silent-node-blocks-bar.md) |
| Members veto a takeover of a revoked server | A vote does not say which credential asked, and a value that may be decided overrides a veto |
| A member that hears of the revocation closes its open votes | Another proposer can come first |
| **A bar's notices, and no takeover vote from a member that may be behind** | Chosen |

We reasoned about the first three, and built none.

**Fix.** If a node is silent, the command decides a `BarNotice` in each of its cells, also where the server has no copy yet. That closes the slot in which the node could vote.
To vote in a later one it must learn the notice. From then until its `BarCheck` has pulled other rosters, it answers a takeover under a credential with a promise alone.
A sound server goes on to the second phase at once. A revoked one gets at most three promises.

**Cost.** With a silent node, the command takes one write in each of its cells. It exits with 4 where a `bar` would: if such a cell has no quorum, or one node shares over 1,000 cells with silent ones.
A secondary's promote under a credential can take two round trips, not one, while a member awaits its check. That is about a second after it got its seat, or as long as a cut hides the other nodes from it. No format changed.

**What is left.** A promote that was sent before the revocation and ended as unknown can still take effect.
A server that breaks the protocol can ask such a member for a vote with no first phase. Refusing that vote would make sound failovers wait.

**Test.** `MissedRevocationTest`.
