# A follow never became current beside drained and stopped nodes

**Found by** a model that tested the catalog and the roster.

**How it showed.** Eight of 15 nodes were drained and stopped. A new stream said neither `current` nor `behind` for 30 s.

**Cause.** The stream needed half of all nodes, whether or not they had seats, and their silence did not count as trouble.

**Fix.** A complete list proves that the silent nodes are no cell's majority, so it makes the stream current. An incomplete one makes it say `behind`. Leaving drained nodes out would be no proof, as a node has that role before its seats have gone.

**Cost.** Streams go on listing until the stopped nodes are removed. [The design](../current-needs-proof.md) has more.

**Tests.** `FollowTest.listsStandInForNodesThatAreDrainedAndStoppedUntilACutHidesACell`.
