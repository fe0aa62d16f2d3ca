# A stopping node logged a request as a bug

**Found by** a model that checked the promises on full cores.

**How it showed.** An operator's request reached a node that was stopping, and the log had `A request failed` with a stack trace.

**Cause.** The gateway hands the note for `actions` to the node's loop, which had closed. Opening a `follow` does the same.

**Fix.** The guard around every step of a request takes a closed loop for no bug. The answer stays `unknown`, since `not_applied` could be wrong after a step that did a part of its work.

**Test.** `ExchangeTest`.
