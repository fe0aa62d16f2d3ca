# A drain passes the members of a cell that all run on empty folders

**Found by** a model that read its own [fix of drains](../handover.md#limits). It is open, and a fix is possible.

**How it shows.** All seven members of a cell are silent or have started on empty folders, as when their disks were not mounted. A drain of the empty ones ends with success.
Their real disks still hold the cell, so the volume is lost if those are then thrown away. `status` shows the volume as lost meanwhile.

**Cause.** A drain asks the other members whether a cell still names the node. This cell has none that could say.

**A fix that was not built.** The catalog still lists the nodes, and its audit finds such cells. A drain could wait for that audit.

**Test.** `DrainTest.soAreAllTheMembersOfACellOnEmptyFolders`, an expected failure. It asks the nodes what the command asks them.
