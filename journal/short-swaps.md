# Short swaps

**Deaths in a row lose cells through the length of one swap on a full core, and not through the rate of swaps.** With a shorter path, about one seed in twelve loses cells where over half did. The hold on ordinary work has to stay.

## The problem

`CrowdingTest` kills five nodes of one zone, 3.3 s apart, among 24 on six cores where a message costs 2 ms. [The last cure](one-pacer.md#deaths-in-a-row) was said to lose cells on 5 of 16 seeds. On 24 fresh seeds it lost them on 14.

A model charged each simulated message to its method and core, and logged each try of the lost cells and each batch of their drivers.

- The cores are 70% busy before any death. Clients take 27%, witnesses' ticks 14%, and the scrub up to 15%.
- A swap's bytes cost 3.2 ms, and its share of the messages about as much again. The five deaths call for 350 swaps a second, which is all that the spare time could give. Far fewer are needed to lose no cell.
- Every lost cell lay wholly in the zone of the deaths. Nearly always its first driver was the next to die.
- One core holds two of the zone's last nodes, so every quorum needs it. Its queue reached 300 to 700 ms. **A phase then took 1 to 2.5 s, as it passed through that queue up to eight times.** A cell has about 3 s for its two phases.

## The causes

| what a cell at risk waited for | now |
| --- | --- |
| Timers: slices of the search, the pacer, and 16 cells a turn. Its swap began up to 2 s after the death was known | It skips the pacer. A node that lacks cores does eight times as much in a turn, unless there is a storm |
| The end of the driver's earlier group | Only the number of open cells holds it back |
| The answers of dead members, and of those that hear the decision, as all links keep in step | A link is awaited only while some cell needs its answer |
| The driver's messages to itself | They are calls. A real node needs no socket for those, so it gains less than the simulator shows |
| Its own earlier swap, which asked four members of whom one had just died, and rested its links | No swap of a dead member rests. A late batch has its cells ask the other members. A swap that is not yet being voted for gives way to the more pressing one |
| Batches that were only late, and were sent again in small pieces | On busy cores a batch is awaited 0.7 s longer, and keeps its size |
| **Bar checks, which took up to a fifth of the full core.** An offer of a volume that was never written passed for a creation, and began a check at once | Seats from repair gather for 20 s. A request that needs the check still begins it at once |
| The first death's repair, which ran at full speed on crowded cores, and so delayed the finding of the second | It runs at a third of the speed there too, in groups of 128 |
| The diagnosis. A late node's wait came before the inquiry, and the inquiry waited for peers that were dead or stalled | The inquiry is part of that wait, and ends once most peers agree |

## What each change gains

These are seeds that lost cells. A run either keeps up or collapses, so with 16 seeds only a difference of five or more means anything. Rows with the same seeds can be compared. Other work on callers landed between the groups.

| | deaths apart | seeds | losing | requests of 700 unanswered |
| --- | --- | --- | --- | --- |
| Before | 3.3 s | 101 to 124 | 14 of 24 | 185 |
| No pacer, links by need, patient batches, and the slower first repair | 3 s | 101 to 116 | 13 of 16 | 144 |
| That, and rare bar checks | 3 s | the same | 12 of 16 | 128 |
| That, and later stand-ins | 3 s | the same | 14 of 16 | 134 |
| That, and calls to itself and longer turns | 3 s | the same | 5 of 16 | 120 |
| Also no rests, asking others when late, and rare bar checks | 3 s | the same | 1 of 16 | 94 |
| Also giving way to the more pressing swap | 3.3 s | 401 to 480 | 10 of 80 | 102 |
| Also the quicker diagnosis | 3.3 s | the same | 7 of 80 | 125 |
| Before the next row | 3 s | 401 to 432 | 7 of 32 | 109 |
| Stand-ins on full cores go last | 3 s | the same | 3 of 32 | 109 |
| All of it | 3.1 s | 401 to 440 | 3 of 40 | 116 |

## The hold

While cores are full in the 10 s after a death, a leader holds ordinary work for 16 times the length of a late round, up to 5 s. We had meant to delete that.

| with most of the changes, 3.3 s apart | losing | unanswered |
| --- | --- | --- |
| No hold | 15 of 24 | 1 |
| Only once cells lack two members | 5 of 24 | 85 |
| 6 times the round, up to 2 s | 2 of 24 | 32 |
| As it is | 3 of 32 | 103 |

Without it, clients alone keep the full core's queue up once repair has raised it. To see which of their messages matter, we made each kind cost nothing, with no hold. Of 16 seeds, 8 lost cells. With callers' pings free 4 did, with witnesses' ticks free 3, and **with rounds of two phases free 1**.
Over a third of the writes took two phases, though only about a tenth had a dead anchor. Such a write costs 35 messages, and a lean one 12. So the hold can go once callers stay with a slow anchor amid deaths, or two phases ask four members and share bundles.

On the full fleet the hold delayed a storm's attaches by 4 to 5 s, after slow machines were taken for dead. It is now off in a storm.

## What failed

[A patch](../experiments/repair/short-swaps-knobs.patch) has most of these. All ran with no hold unless it says so, against 6 to 9 losing seeds of 16.

- **A driver outside the cell.** Members referred their cells at risk to one, two or three nodes in other zones. All 16 seeds lost cells, mostly hundreds. The driver's work is a third of a swap, so it filled its own core.
- **Mending cells that lack one member ten times slower, or not at all.** All 12 seeds lost cells. The next death then finds more cells at risk than two phases can carry.
- **Mending first the cells with no quorum outside the struck zone:** 9 of 16.
- **A stand-in that pings the drivers ahead of it:** 10 of 16. Earlier turns were worse, and later ones no better.
- **Asking five members, or all, from the start:** no gain.
- With the hold: shorter waits for late links, sending full batches at once, a longer pause for a driver that was outbid, and cells that lack two waiting for those with no slack. None gained.
- We took bytes for a cause. A voter's two steps and answers are 130 bytes, so little is left to save.

## What is left

In the runs that still lose cells, the first driver dies, its stand-in is on the full core, and a second stand-in outbids that one. Or the cores were full before the first death, which is then found after 4 s.
So each of the test's three seeds at 3.3 s has about one chance in twelve of failing after any change of the draws.
