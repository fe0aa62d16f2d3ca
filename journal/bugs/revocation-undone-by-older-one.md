# An earlier revocation undid a later one

**Found by** a model that tested the clients' access.

**How it showed.** A revocation was tried twice on the small side of a cut, and a credential was issued. A later revocation on the large side exited with 0. When the cut healed, that credential worked again.

**Cause.** Entries merge by version, which counts an editor's writes. The entry that was written twice won, with its lower generation.

**Fix.** A revocation's version is at least its generation, so the higher generation wins. Nodes of 0.5.0 merge it the same way. Commands of 0.5.0 still write low versions, which [needed a second fix](old-command-revocation-loses.md).

**Cost.** None.

**Test.** `RosterTest.anEarlierRevocationThatWasRepeatedBeyondACutDoesNotLowerTheGeneration`.
