# With the default socket, the agent could not restart on a bad disk

**Found by** a model that tested the samples and the agent.

**How it showed.** It exited with 70 if its data folder's disk had no free inode, or was read-only. The packaged unit has its socket in `/run`, and is spared.

**Cause.** The socket is in the data folder by default. Each start made a folder, and a socket in that.

**Fix.** The folder now stays, with an empty file whose inode the next socket takes. On a tmpfs with no free inode, the agent now restarts and grants a promote.

**Left open.** The kernel binds no socket on a read-only file system, and callers know the default path. So `--socket` must name another file system for that.
A socket in the abstract namespace needs no disk, but has no mode, so any user could call it or pose as the agent. A link from the data folder to `/run` would move the default for all, and lead nowhere for a caller in a container that mounts only that folder.

**Cost.** A folder `agent.sock.new` stays beside the socket. Another process can still take the inode in the moment that it is free.

**Test.** `AgentTest.leavesRoomForItsNextSocketWhereNoOtherUserCanReach`. The read-only disk is an expected failure in `testing/kernel/machine`.
