# A busy primary held off its own failover

**Found by** a model that tested consensus.

**How it showed.** The primary kept 64 puts under way. At a round trip of 40 ms or more, each try of the secondary's promote ended as `forgotten`, for 30 s.

**Cause.** The promote was outbid, as in [writer-starves-promote](writer-starves-promote.md). It then found over 64 newer receipts, and gave up in doubt.

**Fix.** Writers give way for longer. A promote, attach or switchover with no key also needs no receipt while its epoch is current, as it would have ended that epoch. A promote is granted as a repeat if the record shows what it asked for.

**What did not work.** Without the last rule, a promote at 400 ms still ended as `forgotten`.

**Test.** `RivalsTest.aFarCallerIsGrantedInAFewRoundTripsBesideStandingWriters`.
