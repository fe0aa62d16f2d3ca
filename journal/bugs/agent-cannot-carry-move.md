# An agent could not carry a move to the new members

**Found by** a model that tested swaps.

**How it showed.** While a cell's former members could not reach the new ones, an agent that reached them all got `no_majority`. With the cluster's key it succeeded.

**Cause.** Newcomers take a state from a server only with a member's signature. The agent asked for signatures at the new location alone, where they were all of the state before the move.

**Fix.** It also asks the members that each signed state names.

**Cost.** None that was seen.

**Test.** `CarriedMoveTest`.
