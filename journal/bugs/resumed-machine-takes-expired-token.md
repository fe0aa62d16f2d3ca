# The nodes of one paused machine confirmed each other's time

**Found by** a model that tested the fixes, with `testing/faults/guards/resumed-machine-takes-expired-token.sh`.

**How it showed.** A machine with three of seven nodes was paused for 45 s. As it resumed, it did 20 of 20 deletes for a token that had expired meanwhile.

**Cause.** The [check of the time](resumed-node-takes-expired-token.md) ended at four answers, and counted nodes. The gateway and its two neighbours outvoted the one true clock.

**Fix.** Each machine has one vote, and a token is refused if half of them are past its expiry. The answers must be from two machines, unless one has most of the nodes that can be asked.

**What is left.** [Renewals](resumed-machine-renews-expired-credential.md) had the same fault. [One machine with most of a cell](paused-half-takes-expired-token.md) still confirms its own time.

**Cost.** If only two machines are among the first four answers, one whose time is ahead refuses a token early.

**Tests.** `TokenCheckTest.theNodesOfOnePausedMachineDoNotOutvoteTheOthers`, and the script.
