# A node that restarted behind a cut could not find its own cells

**Found by** a model that read the manual against the brief.

**How it showed.** HTTP and gRPC calls through that node needed the catalog, though the node was a member of the cell and reached its majority.

**Cause.** A node trusts a row's name only once the catalog has named that cell, and kept that knowledge in memory.

**Fix.** It saves it in a table, `NAMED`, and reads that at its start. That the catalog once named a cell stays true, so an old disk does no harm. Nothing is saved below level 4, or while the node is short of room. The node saves the rest once it can.

**Cost.** 47 bytes of heap for each replica on a node with a gateway, on top of about 230. A restarted node asks the catalog about fewer cells.

**Test.** `NameIndexTest.findsItsCellsAfterARestartBehindACut`.
