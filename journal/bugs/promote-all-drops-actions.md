# An operator's `promote-all` left promotes out of `actions`

**Found by** a model that tested the guards of 0.7.0.

**How it showed.** Of 2,000 granted promotes, 1,008 had no line.

**Cause.** Each line was a job for the log's thread, whose queue holds 256.

**Fix.** Actions gather while that thread is busy, and one job writes them all. Up to 16,384 may wait. A `bar` that took effect and exits with 1 is also no longer logged as refused.

**Cost.** None.

**Test.** `PromoteAllTest.eachOfAnOperatorsActionsIsLoggedThoughThousandsEndAtOnce`, and the script `guards/promote-all-drops-actions`.
