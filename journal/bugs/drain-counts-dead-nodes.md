# `drain` counted dead nodes among the seven that must be left

**Found by** a model that followed the runbooks on real processes.

**How it showed.** With one of eight nodes dead, a drain of another began and moved nothing. Every `create` then failed, and `status` did not say why.

**Cause.** Both counted the roster's nodes.

**Fix.** `drain` counts only nodes that answer and have no disk fault. `status` advises an `undrain` when fewer than seven active nodes answer.

**Test.** `UpkeepTest.aNewNodeTakesThePlaceOfADrainedOne` and `AdviceTest.aDeadNodeIsNotAmongTheSevenThatADrainMustLeave`. The script is `runbooks/drain-counts-dead-nodes`.
