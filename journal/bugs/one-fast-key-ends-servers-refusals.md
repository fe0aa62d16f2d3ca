# One promote from a fast clock ended its server's keyed refusals

**Found by** a model that tested [the members' notes of refusals](agent-refusal-not-kept.md), which had caused it.

**How it showed.** A deposed server sent one promote with a key a day ahead. After some 660 more refusals, each of its right keys with a stale epoch was `forgotten`, in every volume.

**Cause.** The note kept that stamp, and raised its shelf's horizon to it when it was dropped.

**Fix.** A note's stamp is at most 2 s ahead. A horizon that is further ahead, as after clocks were set back, falls to the present.

**Cost.** Once such a promote's note is gone, its retry can show a later record.

**A failed fix for that.** Members took no note of a key over 2 s ahead, so no refusal was given that a retry could contradict. But the loser of every failover then got `forgotten` if its clock was fast, and `promote` must work with any clock.

**Why it stays.** In one history such a key is refused, the members lose the note, and the key comes again at its own time. In another a right clock has just made it. Only a lasting trace of the first try tells them apart, and a server with no copy [may leave none](stranger-spoils-keys.md).
Both tries are refused, each with a record that was current.

**Test.** `KeyedRequestsTest.oneKeyFromAFastClockShutsOutNoLaterOnes`.
`norIfThePromotesKeyWasFarAhead` is an expected failure for the later record.
