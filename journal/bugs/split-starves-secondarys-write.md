# A busy primary starved a credential's write in a partial cut

**Found by** a model that checked a record of requests. 0.7.0 has it too, from 80 ms.

**How it showed.** The primary wrote without a pause through members A to D, and the secondary reached D to G, with a credential. Its writes ended as `forgotten`: 6 of 56 at a round trip of 100 ms, and 3 of 190 at 10 ms.

**Cause.** An ordinary ballot holds writers off for three round trips, and this write [needed seven](split-starves-far-promote.md). The caller kept that ballot while the cell moved on, and proposed its value when the primary had long been passing it. By its next look, the cell could have dropped the receipts that tell whether the value was decided.

**Fix.** The caller relays a signed state at once, as for the promote. If it has done so, and its ballot would run out before the votes, it draws another before it proposes. That one says how long the write has waited, and finds the members up to date.
It does so once in a slot. With no such limit, three near members that stayed behind kept a write drawing ballots until it timed out.

| tried in the simulator, on 10 seeds, with the nodes cut off from each other | most round trips at 10 ms | granted at 200 ms | at 300 ms |
| --- | --- | --- | --- |
| Nothing | 139 | 1 | 2 |
| The signed state alone | 17 | 10 | 4 |
| With it, every ballot of a credential states five round trips | 24 | 10 | 2 |
| With it, a new ballot before the value is proposed | 17 | 10 | 9 |
| And a new ballot too whenever the cell has gone past a carried state | 17 | 10 | 8 |

The signed state alone has the votes arrive just as the first ballot runs out, which is when a value is left in doubt.

The first form of the new ballot missed two cases, and the script still ended 1 write of 140 as `forgotten`. It went by the age of the round, though the primary has waited since the write's first ballot. And it left out a state that the caller had to fetch.
With both mended, the script's 290 writes in four runs were all granted, and so were 600 simulated ones from 40 to 200 ms. The first form left 4 of those in doubt.

**Cost.** Such a write can take one round trip more than it needs if there is no rival. That is still one fewer than before.

**Open.** Writers give a ballot 1 s at most, so a credential's write [can still starve](near-writer-starves-far-writes.md) from about 300 ms.

**Test.** In `SplitRivalsTest`: `anyOtherWriteIsGranted`, `noneOfManyWritesEndsInDoubt` and `nearMembersThatStayBehindDoNotKeepAWriteDrawingNewBallots`. And the script `record/split-starves-secondarys-write`.
