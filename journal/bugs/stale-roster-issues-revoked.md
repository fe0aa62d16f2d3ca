# A credential was issued that had already been revoked

**Found by** a model that tested the operator's tools.

**How it showed.** Three nodes missed a revocation. `credential issue` on their side exited with 0, and the credential was refused once the cut healed. `token server` did the same.

**Cause.** A command took the roster of any one node, while a change is confirmed on four.

**Fix.** `RosterReader.fetchFresh` merges the copies of all nodes that a change can be confirmed on: the seeds and the next in a fixed order, 64 at most. It succeeds only if fewer than four stay unheard.
Without that proof both commands still give what they made, and exit with 4. A server may need a credential while a zone is dead.

Asking only the first seven would not do, since a change passes over silent nodes. Above 64 nodes the proof needs all cluster files to name the same seeds.

**Cost.** Up to 64 comparisons, and 0.6 s if a node is silent. `token server` exits with 4 if no node answers, where it used to exit with 0.

**Tests.** `RosterTest.aFreshCopyHasEachConfirmedChangeOrIsNotGiven` and `CredentialsTest.aChangeThatSilentNodesCouldDefeatIsNoSuccess`.
