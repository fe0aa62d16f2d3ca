# A full pool ran callbacks on the client's loop, which then hung

**Found by** a model that tested the clients and connectors.

**How it showed.** A program gave `callbacksOn` a bounded pool with `CallerRunsPolicy`, and each callback waited for an attach. 163 of 200 promotes never ended.

**Cause.** The loop called the program's executor. A full one can run the task on its caller, or make the caller wait.

**Fix.** A thread of the default pool hands the callbacks over, in order, and passes on any that is run on it. `Runnable::run` must stay on the loop as documented, so the client tries the executor with one empty task when it opens. One that runs it in place, and is no full pool, is called directly.

**Cost.** One more thread hop for a program with its own executor. An executor of the program's own making that runs tasks in place when the client opens is called on the loop, but [loses no reply](event-thread-executor-loses-replies.md).

**Tests.** `CallbacksTest.aPoolThatIsFullFromTheStartRunsNothingOnItsCallerAndHoldsUpNoLaterCallback` and `anExecutorThatMayBlockIsCalledFromAnotherThreadAndInOrder`.
