# Busy writers starved an attach from 800 ms away

**Found by** a model that tested the fixes to retries and the proposer. 0.5.0 has it too.

**How it showed.** Beside six writers, an agent's keyed attach got no answer in 25 s, in 6 of 6 tries. At 600 ms it got through.

**Cause.** Writers gave way to an urgent ballot for 2 s at most. The simulator did not show it at 800 ms, so by our reading it is the further round trips under a credential that outlast that.

**Fix.** The limit is 5 s. The script's attaches now take 7.3 s. This moves the limit, to a round trip of about 2 s, and some limit must stay: writers cannot tell a slow proposer from a dead one.

**Cost.** A promote or attach that has waited long, and whose caller then dies, holds its volume's other writes for up to 5 s. Writers with shorter timeouts get no answer while a far attach is under way. Promotes never give way.

**Open.** Such an attach takes three to five round trips, and now and then seven. So from 1.4 s on it can outlast a timeout of 10 s. At 2.2 s it did on 12 of 30 fresh seeds, though the test's one seed passed.

**Test.** `RivalsTest.writersWaitForABallotThatTakesOverTwoSeconds` needs a grant within eight round trips on 12 seeds, and within 10 s on the first. That all 12 come within 10 s is an expected failure.
