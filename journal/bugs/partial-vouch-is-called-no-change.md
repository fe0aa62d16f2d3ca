# A vouch for some of the nodes was reported as no change

**Found by** a model that compared the documents with each other.

**How it showed.** `vouch n1 n4`, with n4 silent, vouched for n1 and exited with 3, which promises "certainly no change". `actions` then listed the vouch as not applied, so an operator who looks for a mistaken vouch would pass it over.

**Cause.** One exit code stood for "none" and for "not all".

**Fix.** It exits with 5 if it vouched for some nodes, and with 3 only if for none. Correcting the manual instead would have left `actions` wrong.

**Test.** `CredentialsTest.aChangeThatSilentNodesCouldDefeatIsNoSuccess`, on real nodes.
