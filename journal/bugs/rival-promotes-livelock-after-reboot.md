# Rival promotes outbid each other until both timed out

**Found by** a model that tested the consensus core.

**How it showed.** Syncs took 20 ms, and two members had rebooted. When both copies promoted at once, 2 of 40 races ended as `no_majority` after 10 s. Two writers did the same.

**Cause.** A rebooted member makes ballots durable, so a promise waits for a sync, while a refused vote is answered at once. The loser took its pause from the last phase, which was that refusal. It came back within 2 ms, always during its rival's sync, and the pause of a proposed command never grew.

**Fix.** The pause is taken from the slower of the round's two phases. It also doubles, up to three times, from the third time that a proposer had its promises in one slot. That covers phases above the cap of 100 ms.

Of 60 simulated races, these did not end within 20 s. The two figures are for the two kinds of race, promotes and puts, the lower first:

| sync, ms | before | after | slowest after, in syncs |
| --- | --- | --- | --- |
| 5 | 0, 0 | 0 | 8 |
| 20 | 4, 26 | 0 | 8 |
| 100 | 8, 28 | 0 | 8 |
| 300 | 9, 14 | 0 | 18 |

**Cost.** The loser of such a race hears of it a sync or two later.

**Test.** `SlowDiskRivalsTest`.
