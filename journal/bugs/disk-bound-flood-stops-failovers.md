# A flood that filled the disks, and not the cores, stopped failovers

**Found by** a model that tested the limits.

**How it showed.** Clients sent three times what disks of 5 MB a second could take. The median promote took 5 to 7 s, some failed, and over 2,000 puts ended as `no_majority` with no hint. All nine nodes reported a disk fault.

**Cause.** Replies reported only the waits in sockets and lanes. A write that waits for a sync is in neither, so nothing slowed or refused the flood until 32 MiB were unsynced.

**Fix.** The store estimates its backlog from the unsynced bytes and the pace of its latest syncs (`DiskPace`). Replies to clients report it as a queue. A member refuses an ordinary promise as `busy` at 250 ms of backlog, and an ordinary vote at 500 ms.

| measure of the backlog | verdict |
| --- | --- |
| The sync's lag | A disk whose every sync takes 400 ms would hold each client to one round at a time, for no gain |
| A fixed number of bytes | No number suits both 0.5 and 500 MB a second |
| The time that the bytes beyond 256 KiB need | Chosen. It is at most eight times the lag so far, since the disk's pace may have changed |

In the script the median promote now takes about 80 ms during the flood, and every put that fails has a hint.

**Cost.** While most of a cell's disks have a backlog, a client slows its reads too.

**Left.** A member still stores the decisions that the others made. So one disk that is far slower than the rest can still reach the disk fault, but no quorum waits for it.

**Test.** `DiskFloodTest`, with one client and with a thousand. It also checks that slow syncs alone hold nobody back.
