# An agent could not restart on a full XFS disk

**Found by** a tester, which was a model, with `testing/faults/pairs/agent-cannot-restart-on-full-xfs.sh`.

**How it showed.** With the default socket, the agent exited with 70, and its only copy went unserved.

**Cause.** The agent [kept an inode](agent-cannot-start-on-bad-disk.md) for its next socket. XFS also wants free blocks for each new file.

**Fix.** That file now holds 1 MiB. A program that keeps appending can still take the room in the moment that it is free, and the start must then be repeated. A socket on another disk, as in the packaged unit, needs none of this.

**Tests.** `AgentTest.leavesRoomForItsNextSocketWhereNoOtherUserCanReach`, and the script.
