# A former copy forgot when it was last whole

**Found by** a developer, which was a model, in the code, and then shown in simulation only.

**How it showed.** A running server heard that its copy was deposed, and only later that the primary had served without it. Its `last_whole` then became 0, so an operator would have chosen an older copy for `trust-copy`.

**Cause.** That step saved the same state as for blocks that were altered.

**Fix.** It keeps `last_whole`, at no cost.

**Test.** `EvidenceTest.soDoesOneThatLearnsOnlyLaterThatOthersHaveServed`.
