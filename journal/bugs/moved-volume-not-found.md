# A move was forgotten when all who knew of it restarted

**Found by** a model that tested the known issues.

**How it showed.** A cell's nodes were drained, and then all nodes were killed before the catalog's write. With only the newcomers started again, 11 of 12 sampled volumes were not found.

**Cause.** Unwritten moves were only in memory, and only a draining node published them again.

**Fix.** After a start, each node looks up its cells that ever moved, and publishes those that the catalog has on other nodes. It does the same at once for its shards, in the roster. Every newcomer now publishes a move that leaves few members, and not only the first. See [the hand-over](../handover.md).

**Wrong turns.** Publishing without the look-up would have written every renewal to the catalog.

**Cost.** One look-up for each moved cell after a start.

**Test.** `RetiringTest.newcomersTellTheCatalogThoughAllWhoKnewOfTheMovesHaveRestarted`.
