# A wiped node with too little room kept its cells short

**Found by** a model that tested repair under overlapping faults.

**How it showed.** A node returned on an empty disk that was too small. 233 of 664 cells had six members for over 10 minutes, though eight nodes had room. Had it stayed dead, they would have been whole in seconds.

**Cause.** Repair replaced only dead and draining members. It asked a wiped one for a new seat again and again, whatever that said of its room.

**Fix.** A member that has lost its seat and says that it is full is replaced like a dead one. A member that still has its row is renewed, as that takes no room.

**Cost.** None.

**Test.** `FullNodesTest.theSeatsThatAWipedNodeHasNoRoomForGoToOthers`.
