# The promote of a server with no copy was never answered

**Found by** a model that tested the samples and the agent.

**How it showed.** Members could not reach each other, a takeover's slot was open, and the state was over 768 bytes. A third server that reached six members got `no_majority` on every try, instead of its refusal.

**Cause.** A promote asks only for the state's outline. Such a caller has no ballots, so it needs a round that a member leads, and `runErrand` did nothing with an outline.

**Fix.** It fetches the whole state first.

**Cost.** One more round trip in that case.

**Test.** `LedRoundTest.anOutsidersPromoteGetsPastAnOpenTakeoverOfALargeState`.
