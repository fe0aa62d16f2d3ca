# A pool that was shut down after `close` missed the last callbacks

**Found by** a model, as a lead, by reading. No release has it.

**How it showed.** A program closed its client, and then shut down and awaited the pool that it had given to `callbacksOn`. The operations that `close` had cut short were not yet in that pool. They ran later on the client's own daemon threads, or never if the JVM ended first.

**Cause.** A courier thread hands callbacks to the executor, so that a full one cannot block the loop. `close` did not wait for it.

**Fix.** `close` waits until the courier has handed over all that came before, for at most 1 s. With no limit, a full executor that waits for the closing thread would hang it.

**Test.** `SilentClusterTest.aPoolThatIsShutDownAfterCloseHasRunEveryCallback` and the test after it.
