# An upgraded agent trusted its own old key beside 0.7.0

**Found by** a tester, which was a model, with `testing/faults/pairs/stale-key-passes-skipped-epochs.sh`.

**How it showed.** An upgraded agent had been the primary, and was stopped. Its peer of 0.7.0 served alone. After `bar` and `attach`, the first passed for whole, and later overwrote the good copy.

**Cause.** An old `last-served` counted as proof that nobody had served, though 0.7.0 serves without putting it. A copy that had run all along was trusted too, however long it had been cut off. The model left out an attach of a whole copy beside an old agent.

**Fix.** Beats and echoes of 0.8.0 have a serial. A copy whose peer sends none saves `beside_old` before it takes or gives a block. It then passes a skipped epoch only within 2 s of hearing that peer, as in a switchover.
The first try went by whether the peer had told a count in this epoch. That lags each new epoch, and left pairs of upgraded agents with no whole copy in three of the random stories.

**Limit.** A copy cannot know that its peer went back to 0.7.0 while they were apart, or that a spare of 0.7.0 took its place.

**Tests.** `EvidenceTest.ownKeyProvesNothingOfPeerThatWouldNotPutIt`, `supervisor.pml` with `TRUSTS_OWN_KEY`, and the script.
