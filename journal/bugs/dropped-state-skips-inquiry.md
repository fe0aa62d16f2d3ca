# A keyed write was `forgotten` without asking the members

**Found by** a model that read [the bound on idle states](agent-oom-kept-states.md).

**How it showed.** Only in a test that drops the route's state between a round's end and its outcome. An attach under the horizon was `forgotten`, though the members could rule its key out.
In an agent, a tenth of the heap in other volumes' states would have to go idle at that moment.

**Cause.** The inquiry takes the state from the party's cache, and was skipped if that had none.

**Fix.** The write runs another round, which fetches the state, up to three times.

**Cost.** A round trip in that case.

**A lead that was ruled out.** The times of deletions are also only in memory (`RecentBurials`). A restarted node dates them all at its start, which gives `unknown` and never a false 404 (`KeyedRequestsTest.aRefusalDoesNotTurnIntoNoSuchVolume`).

**Test.** `KeyedWriteTest.anAttachIsGrantedThoughItsRouteLostItsState`.
