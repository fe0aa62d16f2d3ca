# `recover volumes --copies` passed a forgotten volume that had been created again

**Found by** a model that tested the fixes of the tools.

**How it showed.** A provisioner made the name again while the operator filled in the plan. The command exited with 0, and the dropped copy was primary.

**Cause.** [The rule for claims](restore-passes-recreated-claimed-volume.md) did not look at a plan.

**Fix.** An unmarked volume is also in conflict with a plan or claims that choose another primary, from an earlier era.

**Tests.** `JudgeTest.aPlanIsNotDoneIfItsNameWasCreatedAnewOnAnotherServer`, and the script `recovery/plan-passes-recreated-volume`.
