# A sound promote was refused for another caller's veto

**Found by** a model that tested consensus.

**How it showed.** A barred server's promote ran out of time while it shared a value with the true secondary's. The secondary was refused as `barred`, in about 170 of 400 tries.

**Cause.** A veto names no command. The proposer blamed the only change that still waited, though the guilty one had left the backlog and not the value.

**Fix.** It looks at the vetoed value. Only if that has exactly one change of the record is the operation with that command's id refused. Otherwise each change gets a slot of its own.

**Cost.** None.

**Test.** `BarTest.aVetoIsNotBlamedOnAnotherPromoteWhenTheBarredOneHasRunOutOfTime`.
