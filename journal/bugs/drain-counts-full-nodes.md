# `drain` counted full nodes among the seven that must be left

**Found by** a model that read the code.

**How it showed.** It was not run. A full node refuses the seats of a drain, so such a drain would begin and never end.

**Cause.** [The earlier fix](drain-counts-dead-nodes.md) left out only nodes that are silent or have a disk fault.

**Fix.** A full node does not count either. `drain` still does not check that the nodes which stay have room for all the seats.

**Test.** `FullNodesTest.aFullNodeIsNoRoomForADrain`, which tests the rule but does not run the command.
