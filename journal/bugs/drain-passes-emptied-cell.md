# A drain passed the members of a cell that all ran on empty folders

**Found by** a model that read its own [fix of drains](../handover.md).

**How it showed.** All seven members of a cell are silent or have started on empty folders, as when their disks were not mounted. A drain of the empty ones ended with success, and `remove` took them.
Their real disks still held the cell, so the volume was lost if those were then thrown away.

**Cause.** A drain asked the other members whether a cell still names the node, and took it for proof that none said so. This cell had no member that could.

**Fix.** `drain` and `remove` end by listing the catalog. Each volume or shard that is listed on one of the nodes must answer a read, with members that do not include it (`ListedSeats`). A shard that does not answer holds them up too.
The catalog can be behind a move, so a former member now speaks for its cell until it has handed it over.
`what-if`, `rollout` and `remove --lost` already went by the catalog's audit, and needed no change.

**Not built.** A drain could have waited for that audit. It names only five volumes, and passes over a node that does not answer.

**Cost.** One pass over the catalog for each drain and each removal. Neither ends while any shard has no quorum.

**Tests.** `DrainTest.soAreAllTheMembersOfACellOnEmptyFolders`, `andThoseOfAShard` and `andNewMembersThatTheCatalogDoesNotListYet`.
