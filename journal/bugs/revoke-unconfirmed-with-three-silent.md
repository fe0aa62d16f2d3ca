# A revocation left no notices beside three silent nodes

**Found by** a model that tested the fixes to the proposer and to revocation.

**How it showed.** Three nodes were silent, and another had once rebooted. `credential revoke server` exited with 4, which the manual did not foresee.

**Cause.** It counts [a possible twin](cloned-node-lets-barred-server-in.md), as a bar does. But it gave up before it had left its [notices](revoked-promote-lands-later.md).

**Fix.** It leaves them, and then exits with 4. The manual says so.

**Cost.** None.

**Test.** `MissedBarTest.aRevocationThatACloneLeavesInDoubtStillLeavesItsNotices`.

**Checked** by a model that wrote none of it. On real processes the command exits with 4, and with 0 if no node has rebooted, as the manual says. That run does not look at the notices.
