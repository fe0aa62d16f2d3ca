# A listener that waited for a read hung every future in the JVM

**Found by** a model that tested the Java client.

**How it showed.** With 500 watches whose listeners each waited for a read, a wave of promotes left all futures open for good, those of new clients too. A cut of 45 s did the same through `cannotHear`.

**Cause.** Each event was a task of its own, and waited on the watch's monitor for the one before. The pool was a `ForkJoinPool`, which takes a thread that waits on a monitor for an active one, and so made no spare to complete the read.

**Fix.** A watch has one task at a time, which tells the newest news, so no thread waits for a listener. That left the same hang for any callback that waits for a lock, so the pool is replaced too.

| pool | verdict |
| --- | --- |
| Separate pools for listeners and futures | Two callbacks of futures can still hang each other |
| A cached pool | Starts a thread for each task of a burst while the cores are busy |
| A fixed pool that a timer enlarges | 500 blocked callbacks would take 500 of its periods |
| **`Crew`**: while a task waits, exactly one more thread is on its way | Taken. It grows as fast as callbacks block, and hardly at all for quick ones |

**Cost.** One thread for each callback that blocks. A slow listener sees fewer epochs, as its contract allows.

**Test.** `ClientAndNodesTest.listenersThatWaitForReadsHoldUpNoFuture` and `CallbacksTest.callbacksThatWaitForALockHoldUpNoOther`.
