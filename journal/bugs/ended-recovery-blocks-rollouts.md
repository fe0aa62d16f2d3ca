# A `recover` that ended by itself leaves a hold, which now stops every later rollout

Severity: medium-low (--take-over is offered; no data at risk). Seen on 62f7a1db. The leak is in older code; that it stops rollouts is new.
Promise: runbooks, "A recovery that failed can be run again", with --take-over only after a kill; P101.
Trigger: one node is paused for over 10 s while `recover catalog --accept-loss` runs. It exits 4, "no answer from n7". The node goes on.
`status` says "All is well", but `rollout` stops with "another recovery has not finished: process ...". A recovery's hold has no expiry.
Cause: the TAKE waits in the paused node's socket. `Turn.leave` goes through RollCall.ask, which skips nodes that were silent once (RollCall.java:73), so no LEAVE is sent to it.
Repeated: 2 of 2. Control (same pause, no recover): passes, 1 of 1.
Proposed fix, not tried: send LEAVE to silent nodes too, as StopTurn does with FanOut. Show holds in `status`.

Found by a model that tested the fence of rollouts. Open: there is no fix and no test yet.
