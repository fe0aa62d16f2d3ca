# A busy primary starved a far secondary's promote in a partial cut

**Found by** a model that checked a record of requests. 0.7.0 did not have it.

**How it showed.** The nodes could not reach each other. The primary wrote without a pause through members A to D, and the secondary reached D to G, with a credential. At a round trip of 1 s, 5 of 8 promotes ended as `no_majority`.

**Cause.** Writers give way for three of the promote's round trips. From level 6, members take no carried state from a credential. A trace in the simulator showed eight round trips: the outline, the whole state, carrying it in vain, fetching a signed one, relaying that, the promises, the endorsements and the votes.
The primary passed the promise at D in the fifth. The cell moved on, and E to G were behind again.

**Fix.** Members sign every whole state that they send to a credential, as they did for moved cells. If a quorum needs those that are behind, the caller relays that state just before it asks them again. That saves three round trips, or two if the request overtakes the state.
The ballot that follows the outline then states five round trips, and not three. The script's promotes are all granted, in at most 6.6 s.

| tried in the simulator, on 10 seeds | round trips at 800 ms | at 1 s |
| --- | --- | --- |
| Nothing | 9 time out | 9 time out |
| The signed state alone | about 10: the primary passes just before the votes | 9.5, and one times out |
| With it, every ballot of a credential states four or five round trips | 5.6 | 5.3. But any caller that dies would hold writers up for longer |
| With it, a new ballot before the value is proposed | 6.6 | 8 time out, as the new ballot costs a round trip of the writers' 5 s |
| **With it, five only after members were found behind** | 5.6 | 5.3 |

A longer statement alone was not tried. By arithmetic, it meets the writers' limit of 5 s at about 700 ms.

**Cost.** A member signs once more for each whole state that it sends to a credential. A caller that needs members that are behind sends them the state twice.
A promote or attach that dies in that one ballot holds writers up for five round trips, and still for 5 s at most. No message has a new field.

**Open.** From a little over 1 s, the promote needs more than those 5 s, and can still starve. At 1.2 s it did on 14 of 16 seeds. Writers cannot tell a slow proposer from a dead one, so some limit must stay.
A promote whose first reply brings the whole state keeps its first ballot. At 100 ms it still takes about ten round trips.

**Test.** `SplitRivalsTest.aPromoteIsGrantedInSevenRoundTrips`, and the script `record/split-starves-far-promote`. `SplitRivalsTest.alsoFromOverASecondAway` is an expected failure.
