# One pacer

**One class now says when each piece of background work starts.** Two deaths in a storm raise clients' p99 about ninefold, where it rose fiftyfold or more. When nodes die in a row on full cores, leaders hold back ordinary requests, and lose far fewer cells for it, though still more than callers that proposed.

[Short swaps](short-swaps.md) has later figures for both, on fresh seeds.

## The problem

Twelve classes paced background work, each added for one fault. Most looked at the same two things, a late loop and a storm, and several overrode each other: on a crowded loop all mending ran at full speed, whatever the storm's ration said.

## What is left of the twelve

| was | is |
| --- | --- |
| `Pacer`, `WorkWindow`, `WavePause`, `RefillsFirst`, and the scheduler's credit | `health/Pacer`: a line for each rank, a pause before each piece, and one rule for making way |
| `RequestLine`, `RoundGate`, and the places that a refill took in the window | `RequestWindow`, which keeps a few requests open at a time |
| `RightOfWay` with three levels, and `Urgency` | A refill is a rank. From a second refill, the dispatcher serves ordinary requests in batches. Callers are no longer told of that wait, which [had shown no gain](wipes-in-a-row.md#the-decision) |
| The counts that waited for a refill, the gathering of holds, and four speeds of a pass | Gone, since [the index](row-index.md) made passes short. A pass still creeps at a crest |
| `Backoff`, `WaveGauge`, `PassPace` | As they were. They guard one slow partner, measure waves, and name a pace |

That is about 850 lines fewer. [The manual](../docs/repair.md#pace) has the rules.

## Two deaths in a storm

A model ran `CrowdingTest`'s cases in the simulator, on one seed. 18 nodes on six cores serve 1,600 requests a second, and a calm p99 is 17 to 18 ms. One death must be mended within 10 s.
Each row adds to the one above, but for the two that were dropped.

| | one death: seconds; p99, ms | two deaths: swaps in 15 s; p99, ms |
| --- | --- | --- |
| The twelve classes | 9.0; 102 | 9,902; 1,479 |
| One pacer, in which only cells with no slack ignore a storm | over 10; 96 | 7,549; 406 |
| A slowdown fades over half a second, and one batch in eight tells of the storm | over 10; 69 | 7,085; 144 |
| Mending slows at most fourfold, and cells at risk respect a link's rests in a storm | 9.3; 81 | 8,352; 571 |
| The catalog's writes wait for mending up to 30 s, and not 8.5 | | 9,262; 168 |
| Dropped: links rest twice as long, without the row above | 9.5; 75 | 8,428; 469 |
| Dropped: groups of 128, which start at an even pace | over 10; 97 | 10,550; 575 |
| **After several deaths, mending slows up to tenfold** | **8.5; 96** | **8,474; 148** |

The cores' queues stayed under 40 ms in the runs that we traced. The rest of the wait is the leaders' answer to late members: they ask spares, and then use two phases.

## Deaths in a row

Five nodes of one zone die 4 s apart, among 24 on six cores where a message costs 2 ms. The figures are cells lost, of 4,000, on seeds 1 to 8. A run mostly either keeps up or collapses, so only large differences mean anything.

| | cells lost |
| --- | --- |
| Callers that propose, deaths 3.3 s apart | 0, 2, 0, 0, 0, 0, 0, 0 |
| Leaders with the twelve classes, 3.3 s apart | 2, 75, 23, 333, 0, 0, 13, 1 |
| The same, 4 s apart | 0, 0, 0, 562, 0, 0, 0, 0 |
| The first form of one pacer | 347, 653, 668, 306, 0, 0, 7, 460 |
| The same with no clients, 3.3 s apart | none |
| Late answers slow the work too, and leaders hold new work while their rounds are late | 100, 46, 18, 354, 290, 9, 0, 7 |
| A leader probes a late member less often | 450, 32, 64, 73, 144, 39, 1, 103 |
| It also waits 1 s, and not 250 ms, before it takes silence for a cut | 148, 7, 26, 0, 217, 7, 0, 9 |
| Dropped: groups of 128 at full speed | 546, 304, 139, 358, 49, 208, 257, 0 |
| Dropped: mending slowed tenfold by answers over 50 ms | 28, 0, 2, 31, 0, 7, 0, 10 |

Those tries slowed repair, or trimmed little. What helped was to spare the full core the clients' messages, while `Dispatcher.mendsOnFullCores` holds. The deaths are now 3.3 s apart.

| | cells lost |
| --- | --- |
| Before | 142, 192, 481, 107, 76, 268, 34, 511 |
| Alone: a round does not try members that lag | 123, 0, 5, 51, 4, 21, 0, 201 |
| Alone: it waits up to 1 s before it asks a spare, repeats or probes | 232, 11, 101, 87, 2, 119, 1, 223 |
| Both, and two phases repeat only after twice the usual wait | 14, 5, 10, 0, 16, 20, 0, 20 |
| Also, a late round holds ordinary work for 8 times its length, up to 4 s | 2, 3, 0, 16, 25, 0, 0, 14 |
| The same for 16 times its length, up to 5 s | 1, 1, 0, 0, 0, 1, 0, 5 |
| **All of it only for 10 s after a death** | **0, 3, 0, 0, 0, 0, 6, 0** |

On seeds 9 to 16 the last row lost 1, 0, 0, 0, 3, 29, 0 and 0. With deaths 4 s apart, seeds 1 to 8 lost none. So `CrowdingTest`'s seeds 4 to 6 have no margin at 3.3 s, and a change of draws can cost them cells. The variants were also chosen partly on those three seeds, so their passing says little. Before leaders, these runs lost fewer cells.
Without the 10 s, reads were refused after a zone on full cores had healed, since a few cells still waited for an operator.
**The price** is that about 180 of those runs' 700 requests end without an answer, where none did without the hold. Failovers are not held, but we did not count them apart. Callers that proposed also held back for mending, but a member's report of its queue now goes to the leader.
Holding only once a cell lacks two members lost 19 to 140 cells, since the first death's repair needs the core too. Telling decisions once a second made no difference.

**The limit is one core's load from clients.** The zone's survivors are in every cell that is at risk. When their core's queue passes 250 ms, leaders repeat, probe, and turn to two phases and to the ferry.
In the traces that took about two thirds of that core, and repair got a sixth, while other cores idled. A proposer's replies went to its caller, which the simulator does not charge, so a leader's request also costs these cores about twice as much.

## What failed, and wrong guesses

- **A pacer with only its own loop to go by.** We took the old window for a copy of the links' rests. But a driver far from the deaths has a calm loop, and sees a full core only in its answers.
- **Counting missed batches as late.** Those that went to a node before it was found dead slowed its own repair on idle cores.
- **More speed for cells that lack one member.** Three times the least rate lost 225 to 619 cells on every seed, with deaths 3.3 s apart.
- **Smaller groups, a limit on open cells, and one timer for all ranks** each changed nothing that we could tell from noise. The single timer stayed.
- **A random pause before every group.** The slowest driver then took twice the time. Only a first group's pause is random now.
- **Deleting the relay of states, and the search for missed swaps.** They are 260 lines, and the relay of steps seemed to do their job. But a member behind a lasting cut then counts mended cells as short, and `RaceTest` failed on 17 of its seeds.

Wipes on starved cores were not run with and without the old right of way.
