# A slow rack that was wiped heals late

**Open.** Four wiped nodes that each handle 200 messages a second can take over 300 s until no seat is behind. We have not traced the cause.

| code | seconds on seeds 1 to 12 | mean | over 300 s |
| --- | --- | ---: | --- |
| [With far drivers](../far-drivers.md) | 187 to 360 | | three seeds |
| 87df9d02 | 134 to 315 | 219 | seed 2 |
| 2b28734e, with the checks for bars and tokens | 181 to 345 | 242 | seeds 1 and 11 |
| The same, with [a later stall](../../experiments/repair/patient-stall.patch) | unchanged on every seed | 242 | seeds 1 and 11 |

The means differ by about one standard error, so no slowdown is shown. No seed of the last three rows left a rack with a majority.

**Test.** `NeglectTest.butASlowRackThatWasWipedGivesNoOtherAMajority`. It had only seed 1, which hid the bug until a shift of the random draws took it from 201 to 305 s.
It now runs all twelve, and the limit of 300 s for each is an expected failure. It fails if more than three are late, if one takes over 400 s, or if any leaves a majority.
So it allows seed 1 more time than before, and judges eleven more seeds.
