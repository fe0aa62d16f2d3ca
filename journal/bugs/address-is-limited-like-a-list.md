# `address` calls were limited like lists

**Found by** a model that tested the guards of 0.7.0.

**How it showed.** Forty hosts that shared a token asked at once, and four in five got 429.

**Cause.** Every call about the inventory took one of the 16 places for lists, of which a reader may have 4.

**Fix.** `address` counts among the other requests. Bars, unbars and removals have 16 places of their own, so lists cannot keep an operator out.

**Cost.** None.

**Test.** `AccessTest.hostsThatShareATokenMayAllAskForAnAddressAtOnce`, and the script `guards/address-is-limited-like-a-list`.
