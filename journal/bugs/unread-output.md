# A node froze when its JVM's output was not read

**Found by** a model that reproduced the limits which the manual stated.

**How it showed.** With the reader of its output paused, a node stopped answering after eight thread dumps.

**Cause.** The JVM writes such messages while all its threads are stopped. The launcher put `cat` in between, which only added a second pipe's room.

**Fix.** The launcher's relay always reads, and drops a piece that the reader has not taken in 0.2 s. Setting the pipe non-blocking was ruled out, since the node's log shares it. A file for the JVM's output would have hidden the last words of a node that runs out of memory.

**Cost.** The relay is three small processes in place of one. While the reader is stalled, a dump of over 64 KiB holds the node for 0.2 s for each such piece.

**Test.** `testing/kernel/machine` sends 30 thread dumps into a full pipe. It fails with the old launcher.
