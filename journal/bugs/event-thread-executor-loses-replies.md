# With an event thread's executor, a granted promote's future never completed

**Found by** a model that tested the fixes of clients and streams.

**How it showed.** The executor ran tasks in place on its own thread, where the client was opened. A callback that it later queued or rejected was lost. 0.7.0 had no such fault.

**Cause.** The [probe at the opening](caller-runs-pool-hangs-client.md) took it for `Runnable::run`, and that path had no backstop.

**Fix.** That path now also passes on a callback that is rejected, or was not run in place and has not begun in time. So a wrong probe loses no reply.

**Tests.** `CallbacksTest.oneThatOnlySeemedToHaveNoneLosesNoCallback`, and the script `callers/event-thread-executor-loses-replies`.
