# What made ferried calls wait

A model did this work in the simulator, apart from the runs of one script on real processes.

## The problem

While the nodes could not reach each other, calls took seconds, and a promote from 1 s away starved beside a busy primary. Writes also took 6 s after a cut had healed.
To find out why, 300 seeds played a cut in which both copies promote, two parties read and one writes, each through four members of its own. One member had just died, rebooted or been wiped on three seeds in four.

| cause | cure | gain |
| --- | --- | --- |
| An urgent ballot says how slow its proposer is, and writers give way for three times that. It counted the silence before the ferry, or a whole cut that had ended. Members keep the promise after the promote has been answered | A phase is timed by its parcel, or from when the member was last asked. Work counts as slow only from its first quorum | With the next two rows, the writes' p99 fell from 3,172 to 915 ms, and at 5% loss from 3,156 to 1,904 |
| A leader that had waited a rival out needed its caller's next repeat to draw a ballot. The caller often left first, and the next leader began the wait again | Passing a promise that has had its time needs no repeat | Not measured alone |
| Of a parcel's four hops, only the first was not doubled | A calm leader sends each parcel twice | The promotes' median at 5% loss fell from 303 to 266 ms |
| A write's try began a lean round, and waited out a second silence, since its members had been suspect for just under 250 ms | They count as silent from when they were asked | The writes' median fell from 518 to 308 ms |

## The far promote

It needs three ferried phases of two round trips each: one finds the newest state, one carries that to the members that are behind, and one votes. A fourth was wasted, since the first ballot was drawn before the leader knew the distance, and the primary passed it at once.

| change | promotes from 1 s away, simulated | `split-starves-far-promote`, of 8 |
| --- | --- | --- |
| Before | 9.0 s, if the caller keeps its first leader | 1 granted in time |
| A request says how far off its caller is, and the leader draws anew when its ferry begins | 8.1 to 8.9 s | 4 |
| A caller takes its distance from this wait's own pongs. And a writer's leader is told of all its time: with a lease of 4 s it gave way for less than the promote had asked | 8.3 to 9.6 s, and 1 of 40 timed out | 6 and 7 |

**So it can still starve.** The rest of its time goes into finding a leader, which takes two of its round trips if the anchor is out of reach.

## Not built

- **Votes that carry the state to members that are behind,** which would save a phase. Their promises are of an earlier slot, so it changes what a quorum is.
- **Writers that give way for longer whenever they need a ferry themselves.** Every write after a granted promote would then wait for seconds, to help the rare caller that is a second away.
- **Skipping the lean round while a ferry is in use.** Its probes are how an anchor learns that the cut has healed.

## What is left

One promote in about 2,000 hung for 10 s in a real run of such cuts, with no loss. Neither these seeds nor 400 more with busy and mending nodes showed that.
A likely cause is that its caller [left a leader every 40 ms](limiter-by-leader.md#leaders-that-duelled-for-one-caller), since in such a cut every member takes every other for dead.
After that was mended, one more run answered all of its 3,995 calls.
