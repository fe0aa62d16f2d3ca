# A rollout frees nodes whose reboot it has asked for, but not seen

Severity: medium-low (quorum lost, no wrong answer). Seen on 62f7a1db. A gap in the new fence, not a regression.
Promise: runbooks, "A step holds its nodes until they restart", and the program "may return before they are up"; P105.
Trigger: the program asks for a reboot and exits 0. The node still runs after --timeout, so the rollout stops with "n3 has not restarted".
A second rollout (own record, --slack 0) then takes steps with no --take-over. The script kills n3, standing for the late reboot, beside B's three nodes: `read` exits 3, no-majority.
With the default slack it would need a late step of two nodes (not run).
Cause: Rollout.java:78 closes the fence on every Halt; only StepCommand's own timeout calls `abandon()`. The Halt of `awaitRestart` (line 138) does not. WayBack is the same.
By reading, so is a non-zero exit after the reboot was asked for (`ssh host reboot` often exits 255).
Repeated: 2 of 2. Control (the program waits instead of returning): B stops, 1 of 1.
Proposed fix, not tried: abandon the fence once the program has started, and leave only after awaitRestart. Or say in the runbook and the message that the hold has ended.

Found by a model that tested the fence of rollouts. Open: there is no fix and no test yet.
