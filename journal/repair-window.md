# One window on background work

## The problem

The pacer saw only a late loop. On a full link the loop is idle, so repair went on at full speed, and each failed swap queued a retry.
Repair also ran at the crest of a wave of failovers, and load could slow a drain a thousandfold.

## The decision

- Each node has one window for its background work. Late and lost answers shrink it, and it is filled in order of need.
- A cell that lacks two members or more goes ahead of ordinary clients. Other work lets a crest pass, and is rationed in a storm.
- Load never makes a group of mending, of a drain or of hand-overs wait for more than 2 s on average.

A narrow window starts full groups seldom, since small groups would cost more datagrams. The ration spreads a driver's backlog over a time that grows with its own number of seats. So a dead node of any size is replaced at the same rate, with no threshold.

## On real processes

All runs had four cores of a busy 32-core virtual machine, and each figure is one run. Unless a row says otherwise, 12 nodes held 5,000 seats each, and a sync took 0.5 ms.
A storm is 4,000 promotes in four waves, with the fault in the second. Its p99 with no fault was 6 to 9 ms in eight runs, and 39 in one. Those storms ran with a slowest ration a tenth below today's.

| | before | after | aim |
| --- | --- | --- | --- |
| A death in a storm: p99, ms | 34 | 7, 10, 13, 35 | twice the storm's |
| A pause | 19 | 10, 48 | the same |
| A slow disk | 6 | 9 | the same |
| A dead node's seats are whole in a storm, s | | 9.2, 9.2 | 10 |
| The same when idle, s | | 3.7, 3.9, 4.3, and 5.7 for a cluster's first death | 4 |
| `mass-failure power --machines 4` at 1,400 and 700 datagrams a second: whole, s | | 19.5, 21.8 | no collapse |

- **The aims for the p99 and for an idle death are met only in some runs.** The 48 ms arose in the wave of the pause, before any repair. The 35 ms arose during a cluster's first repair, when its code is compiled.
- `mass-failure` had six nodes to a core. It made no swap, so its result is mostly [rejoining's](rejoining.md), and we did not run it without the window.
- A `chaos` run that had collapsed after a minute did not once the window was in. Syncs became cheaper in between, so that is not the window's gain alone.

## What each change gains

These are simulated.

| change | without | with |
| --- | --- | --- |
| Load delays a group by at most 2 s, and a failed drain keeps its line: `BusyDrainTest`'s drain | 450 to 550 s | 54 to 68 s |
| Load still slows rationed mending: the clients' p99 on busy cores | 268 ms | 71 ms |
| A retry does not lift the ration: swaps in 2 s of attaches | 3,776 | under 2,500 |
| A held node is taken in at once while cells are mended: cells with four members, 3.5 s after three deaths | 60 | 0 |
| A cell at risk gives up a slow newcomer: such cells after 5 s | 956 | 0 or 1 |
| A cell with six members awaits a held node: seeds in which a rack got a majority | 3 of 12 | 1 of 12 |
| All mending goes round a cut: `MendingTest`'s cut driver | not whole in 15 s | whole in 10 s |

[Cheaper swaps](cheaper-swaps.md) did the rest of what `CrowdingTest` needed.

## What failed

- **A fixed ration of 1,000 seats a second** made idle nodes miss `RaceTest`'s 5 s. It now follows the worst lateness of the storm. At 950 a second, real nodes took 10.3 s.
- **Leaving late nodes to the window alone.** With rests a fifth as long after a late answer, the clients' p99 was 76 ms and not 44. The window acts at 200 ms and clients feel 10, so the links' rests and the load gauge both stay.
- **Ending every drain amid faults.** Twelve nodes with 2,000 volumes met a pause, kill, reboot, wipe or slow disk about every 3 s.

| | before | after |
| --- | --- | --- |
| Four cores | 4 of 4 ended, in 22 to 35 s | 4 of 4, in 21 to 43 s |
| Four cores, and a wave every 2 s | | One ended in 72 s. The next had not after about 100 s, when the run was cut |
| Two cores, and those waves | Not in 150 s, with 1,644 rows left | None of three in 120 to 150 s, with 1, about 200 and about 1,000 left |

On two cores the nodes also refused a sixth or more of the clients' requests. In one traced run all seats had moved after 60 s, and the rows then waited for the catalog.
Hand-overs, their publisher and the shards each paused for a storm. Leaving only one such pause ended neither of two runs. [More was needed](drains.md).

## Cost

While a storm lasts, a node of 390,000 seats is replaced in 2 to 6 minutes. Its cells have six members meanwhile, and any that loses another is mended at once.

## Details as of 0.7.0

Background work also gives way to failovers. A node counts itself as in a storm until 5 s after its last burst of them.
At a wave's crest it searches only 6,400 of its rows a second for cells to mend, until it finds a cell at risk.

The table lists the work with the most urgent first.

| work | under load | in a storm |
| --- | --- | --- |
| Rejoining, refill, and mending cells at risk | Does not queue behind ordinary clients. [A refill holds up all other background work](../docs/disks.md#on-a-busy-machine) | Is not slowed. But if no cell lacks more than one member besides held ones, the mending lets crests pass and is spread over 4 s |
| Mending cells that lack one member | Slows, down to 32 cells a second from each node | Waits up to 0.75 s for a crest to pass. A dead node's seats are replaced at 1,100 to 3,300 a second, depending on the load |
| Drains, hand-overs, and writing new locations to the catalog | Slows likewise | Waits, but runs for 5 s after each 8.5 s |
| Other moves, the scrub and the clean-up | Runs up to 1,000 times slower | Waits until 10 s after the storm, but runs every other minute of a long storm |

While any of a node's cells is having dead members replaced, the work in the last two rows waits. After 20 s it gets an occasional turn.
If the node is also so short of CPU that its timers run 10 ms late, backing off would only leave the CPU to less urgent work.
So the window then does not shrink, twice as many cells start together, and cells that lack one member wait for the cells at risk.
