# After one attach, a busy client outbid all other writers

**Found by** a model that tested consensus.

**How it showed.** Another caller's `cas` ran out its 10 s, and a dead member's seat took up to 16 s to replace.

**Cause.** The proposer kept the attach's high round as the floor for all later ballots, for as long as it had work.

**Fix.** The floor ends with the first ordinary ballot, which replaces the urgent promise at the members.

**Cost.** None.

**Test.** `RivalsTest.aBusyClientThatOnceAttachedLetsOtherWritersHaveTheirTurn`.
