# A new writer is admitted by the old `writers`

**Found by** a model that tested the latest fixes of supervised volumes on real processes.

**How it showed.** `writers` was changed, and the new host connected within 200 ms of another host's connection. It was served read-only, and the old host could write for up to 20 s more, in 15 of 24 moves. No block was lost.

**Cause.** `Gates.admit` answers from a read of `writers` that began before the connection.

**Fix.** **Open.** No fix has been tried. A connection could wait for a read that begins after it.

**Tests.** The script `pairs/new-writer-gets-the-old-answer` exits with 1.
