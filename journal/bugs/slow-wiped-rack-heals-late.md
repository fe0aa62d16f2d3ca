# A slow rack that was wiped healed late

**How it showed.** Four wiped nodes that each handle 200 messages a second could take over 300 s until no seat was behind. The test had only seed 1, which hid that until a shift of the random draws took it from 201 to 305 s. All figures are simulated.

We first suspected the checks for bars and tokens, but 100 seeds showed no slowdown. 87df9d02 had a mean of 223 s and 10 late seeds, the worst at 346 s. 2b28734e had 224 s and 11, the worst at 423 s.
[A later stall](../../experiments/repair/patient-stall.patch) changed nothing.

**Cause.** We charged each message that a slow node heard to the code that had asked for it. Swaps got 5 to 25% of its core, and replies to its own reads 20 to 70%, mostly of the catalog's shards.
A slow member of a shard is often a write behind. When it drove that shard for the clean-up, all other members sent it the whole state, which filled its socket for up to 2 s. So it fell behind again, and the drivers of swaps left it alone for up to 8 s.
The last 100 s or more were moves back to the rack, with some newcomer always waiting for its state.

**Fix.** Background work on a cell of over 2 KB asks a majority in turn, and passes over swamped members. Each request names the slot that the last reply brought, so the state comes once.
That costs three more round trips. So it is done only if a member is swamped, or the driver's own loop was crowded in the last 30 s, and never for a swap. After two silences all are asked. The rules of counting are as they were.

| seeds 1 to 12 | mean, s | worst, s |
| --- | ---: | ---: |
| Before | 242 | 345 |
| One member first, and then the rest | 181 | 275 |
| One at a time until a reply has no state. That was often the driver's own | 185 | 289 |
| One at a time until two are level | 153 | 197 |
| A majority in turn, always | 135 | 167 |
| The same, but not for swaps | 149 | 193 |
| And only while the driver's loop is crowded | 200 | 346 |
| Or was in the last 30 s | 180 | 305 |
| **Or a member is swamped** | 156 | 198 |

We chose the last, though it is not the fastest, since it leaves a calm cluster's rounds as they were.
On 34 seeds that played no part in that choice, the mean was 147 s and the worst 234 s. None left a rack with a majority.

**Test.** `NeglectTest.butASlowRackThatWasWipedGivesNoOtherAMajority` requires 300 s of each of twelve seeds. Seeds 1 and 11 fail without the fix.
