# One promote from a fast clock ended its server's keyed refusals

**Found by** a model that tested [the members' notes of refusals](agent-refusal-not-kept.md), which had caused it.

**How it showed.** A deposed server sent one promote with a key a day ahead. After some 660 more refusals, each of its right keys with a stale epoch was `forgotten`, in every volume.

**Cause.** The note kept that stamp, and raised its shelf's horizon to it when it was dropped.

**Fix.** A note's stamp is at most 2 s ahead. A horizon that is further ahead, as after clocks were set back, falls to the present.

**Cost.** Once such a promote's note is gone, its retry can show a later record.

**Test.** `KeyedRequestsTest.oneKeyFromAFastClockShutsOutNoLaterOnes`.
`norIfThePromotesKeyWasFarAhead` is an expected failure for the later record.
