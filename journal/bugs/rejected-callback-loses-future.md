# A future never completed if its executor rejected the task

**Found by** a model that tested the Java client.

**How it showed.** With a bounded executor, 500 promotes were granted and 200 to 300 of their futures stayed open.

**Cause.** The rejection was logged, after the right to complete the future had been used up.

**Fix.** The default pool runs what the executor rejects. An executor can also drop a task without a word, or have all its threads wait for it, so the pool also runs one that has not begun within the client's timeout. Whichever comes second does nothing.

**Cost.** One timer for each callback that an executor of the program's own does not begin at once.

**Test.** `CallbacksTest.aRejectedCallbackRuns` and `aCallbackThatItsExecutorSitsOnRunsOnce`.
