# Two switchovers in a row dropped a healthy copy

**Found by** a tester, which was a model, with `testing/faults/pairs/switchover-and-back-drops-a-copy.sh`.

**How it showed.** A second switchover came before the servers had finished the first. One of them promoted, and the other was copied in full.

**Cause.** Only a sealed link could be turned round. The second record can find either end drained, still receiving, or with an offer half taken.

**Fix.** A link that resumes a pair counts as the pair's from its start. An end that has served nobody keeps the proof that it is the same as its peer. One that still receives goes back to that link. If the peer never heard of the newer link, the older one is offered.

**Test.** `MoveTest.secondSwitchoverAtAnyMomentCopiesNothing`, and `TURNS_BACK` in `testing/model/supervisor.pml`.

**Cost.** None.
