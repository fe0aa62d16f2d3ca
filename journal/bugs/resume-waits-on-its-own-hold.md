# `rollout --resume` waits for slack that its own old hold keeps repair from making

Severity: medium (repair is stalled, by the code for up to 10 minutes, while cells have 5 members). Seen on 62f7a1db. New with the fence.
Promise: P26/B13; runbooks, "After a rollout was killed in a step ... run it again from the same machine". The 10 minutes are documented, but that remedy fails.
Trigger: nine nodes. A rollout is killed in a step of two, and two other nodes die. The held nodes are the only spares.
In the first run 421 of 564 cells stayed short, 300 at five members. `--resume` stopped with "some cell would still lack slack", and left the hold.
`status` says "Repair is replacing its seats", and never names a hold. (`--back` with its short timeout did get on once, by restarting the held nodes.)
Cause: Steps.java:75 checks slack before it touches the fence, and an inherited hold is dropped only in `fence.take` (line 90). A new StopFence has `held` empty, so `close()` frees nothing.
Proposed fix, not tried: at the start of a run, send LEAVE for its own id to all nodes. Show holds in `status`.
Repeated: 2 of 2 (once by hand, once by the script). Control (adds --take-over): all cells whole and a step taken, 1 of 1.

Found by a model that tested the fence of rollouts. Open: there is no fix and no test yet.
