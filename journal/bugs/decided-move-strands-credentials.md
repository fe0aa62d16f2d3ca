# A caller with a credential that found a move decided was stranded at the new members

**Found by** a model that tested the consensus core.

**How it showed.** A drain moved cells to seven other nodes, and the nodes lost their links to each other after the votes. Of 600 promotes, 23 to 64 ran out their 10 s, and again when they were repeated with no loss. A host got no answer for 49 to 109 volumes.

**Cause.** The caller worked the move out from the votes, and then asked only the new members. Those take a change of seats only from a node, and no node knew that it was decided. The caller's one `Decision` was lost, and a reader's is never taken.

**Fix.** A node that doubts the caller closes the slot itself, and [the caller carries its messages](../ferried-rounds.md). Sending the decision again would have helped only the two copies.

**Cost.** Such a call takes 200 ms and a few round trips more.

**Test.** `CarriedMoveTest`, for a server whose decisions are all lost and for a reader.
