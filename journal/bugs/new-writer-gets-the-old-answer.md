# A new writer is admitted by the old `writers`

**Found by** a model that tested the latest fixes of supervised volumes on real processes.

**How it showed.** `writers` was changed, and the new host connected within 200 ms of another host's connection. It was served read-only, and the old host could write for up to 20 s more, in 15 of 24 moves. No block was lost.

**Cause.** `Gates.admit` answered from a read of `writers` that began before the connection. `connect` could likewise use a late answer to an earlier guest's question.

**Fix.** A host waits for a read that begins after its question, and a guest takes only the answer to a question that was sent after it came. The last word still stands if a read takes over a second.

**Cost.** One read of the cell for each connection. Hosts that come together share it.

**Tests.** `GatesTest.newWriterIsNotJudgedByAReadFromBeforeItCame`, `HostRelayTest.answerFromBeforeAGuestCameDoesNotCountForIt`, and the script `pairs/new-writer-gets-the-old-answer`.
