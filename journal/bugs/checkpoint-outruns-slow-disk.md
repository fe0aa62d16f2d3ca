# On slow disks, a checkpoint held up all failovers for seconds

**Found by** a model that tested the limits.

**How it showed.** Nine nodes had disks that write 5 MB a second, and a load of a third of that. During a checkpoint the median promote went from 6 ms to about 3 s.

**Cause.** `Checkpointer` copied 128 KiB every 20 ms, whether or not the disk had taken the earlier steps. Votes go into the same log, and waited behind all of them.

**Fix.** A pass waits while 128 KiB are unsynced. It goes further only to copy two bytes for each that callers log, which bounds the log's size. A backlog from that [slows the callers](disk-bound-flood-stops-failovers.md), and so the copying too.
Drawing each node's threshold at random was not needed, since no node falls far behind any more.

**Cost.** A pass asks for a sync after each step. On a quiet disk whose syncs take 400 ms, it copies only about 300 KB a second.
In the script the worst median of promotes is now 73 ms, and 85 of about 1,800 puts during the checkpoint are refused with a hint.

**Test.** `LogStoreTest.aVoteDoesNotWaitBehindACheckpointOnASlowDisk`.
