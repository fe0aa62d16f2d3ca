# Two seconds at a thread limit left an agent dead, but running

**Found by** a model that tested real machines' set-ups.

**How it showed.** An answer arrived while the process could start no thread. Afterwards the agent answered 503 for good and never exited. A Java client's futures hung, and a node halted in its first wave.

**Cause.** The loop started threads on demand, for callbacks, log lines, look-ups and replies. The error ended the loop, and its handler failed the same way when it logged.

**Fix.** Each of the four goes on without a new thread. Callbacks run on one that was started beforehand, a log line or look-up waits for the next, and the loop sends the replies itself.

**Cost.** One idle thread in each JVM that has a client.

**Test.** `CallbacksTest.aCallbackRunsThoughNoThreadCanBeStarted`. The log, the look-ups and the replies have no test of their own.
