# `rollout --resume` went on with an earlier rollout

**Found by** a tester, which was a model, with `testing/faults/rollout/resume-takes-earlier-rollout.sh`.

**How it showed.** A rollout stopped before its first step, and advised `--resume`. That called the rollout finished with nothing installed. If the earlier rollout had been taken back, it installed the faulty build again.

**Cause.** A new rollout first saved its record at its first step, so until then the earlier record stayed.

**Fix.** It saves its record as soon as its input has been checked. While it has touched nothing, each run takes the cluster's level and usual traffic anew, so a late resume is not judged by old figures.
The earlier rollout's way back now ends a little sooner. Keeping both records would have left `--back` with two meanings.

**Test.** `RolloutTest.aRolloutThatStopsBeforeItsFirstStepIsTheOneThatIsResumed`, and the script.
