# A crowd's calls ran out their time in queues

**Found by** runs of `stale-drain` and `zone-waves` with 2,000,000 volumes, in which 18% of all calls and 31,915 calls went unanswered. A model reproduced the kind in simulation.

**How it showed.** 10,000 simulated clients read at 2.5 times the nodes' capacity for 10 s. Of 125,000 reads, 76,132 ended only at their timeout, and 336 were refused before it. The nodes served 62% of their nominal capacity, where 3,000 clients get 160%.

**Cause.** The limiter was tuned for a few hundred busy clients, and counted rounds. A storage server in a crowd asks once or twice a second, so it is never many rounds behind, however long it waits.

1. A backlog was a flood only beyond 16 rounds, so nothing was refused.
2. Once the oldest round had used half of its time, newer ones went first. It then stayed in the line until its timeout.
3. The pause between rounds grew with the number held, so it stayed short. The nodes' queues passed 1 s and their sockets overflowed. Rounds were then lost, and were out for 5 to 9 s.

**Fix.** The nodes' own queue tells a crowd's flood from a client that is behind by chance. From half a second on, a backlog of any length is judged like a large one, and one held round makes the full pause.
A round that has used half of its time is refused if the backlog has lasted 3 s and does not shrink. Promotes and attaches never come to the limiter.

Each cell has one simulated run: the calls that ran out of time, those that were refused before, and the longest read 2 s after the flood. The last two columns must be served whole, and retry as hinted.

| option | 3,000 clients write 4 times the capacity for 4 s | 10,000 read 2.5 times for 8 s | 3,000 read twice for 4 s: refused | 6,000 read 1.65 times for 10 s: failed |
| --- | --- | --- | --- | --- |
| As it was | 1,894; 190; 4.8 s | see above | 0 | 0 |
| A line that takes half of the timeout to serve is a flood | 0; 8,179; some refused | 8,630; 23,479; some refused | not run | 30 |
| No flood, but the line is cut to that length; longer pauses | 0; 6,345; 4.3 s | 9,843; 24,080; some refused | not run | 4 |
| The first, with longer pauses, and late rounds refused | 0; 9,830; 2.7 s | 161; 32,383; some refused | 42 | 16 |
| The same from 30% of the timeout, even if the line shrinks | 0; 15,555; 0.8 s | 4; 35,462; some refused | 277 | 29 |
| **A flood by the nodes' queue, with longer pauses, and late rounds refused** | 0; 16,176; 0.5 s | 1; 36,214; 1.9 s | 0 | 0 |

Our first guess was that a client can tell by its own line. It cannot: among thousands, some always fall seconds behind by chance under a load that the nodes can serve.
With 0.4 s in place of half a second, 37 of 60,000 checks of a returning zone failed that are otherwise all served.

**On real processes** we replayed `stale-drain` with 18 nodes, on a 32-core machine that ran four such clusters side by side, each on its own cores. The build with the fix had only its limiter and the census's place in the queues.
The builds took turns, three runs each, in which the cores waited 437, 109 and 2 s for the host without the fix, and 339, 149 and 1 s with it. Each cell has thousands of calls other than promotes, run by run.

| volumes; servers; cores of the nodes and the callers | build | answered | refused early | ran out of time |
| --- | --- | --- | --- | --- |
| 300,000; 6,000; 3 and 7 | without | 101, 130, 167 | 6, 6, 1 | 71, 42, 9 |
| | with | 96, 119, 149 | 45, 44, 24 | 37, 15, 4 |
| 200,000; 6,000; 2 and 7 | without | 55, 84, 121 | 0, 0, 0 | 68, 40, 3 |
| | with | 49, 75, 122 | 25, 23, 1 | 49, 25, 0 |
| 300,000; 12,000; 2 and 7 | without | 19, 37, 87 | 0, 0, 0 | 159, 141, 91 |
| | with | 27, 35, 79 | 32, 19, 26 | 119, 125, 72 |
| 200,000; 6,000; 4 for both | without | 82, 94, 120 | 0, 0, 0 | 42, 29, 3 |
| | with | 88, 91, 112 | 0, 1, 6 | 36, 32, 5 |

A replay retries while a hint is within its 10 s, so the last column includes calls that were refused early at first. We did not count those apart.
In the last two rows the load generator is the limit: up to 9,900 calls waited their whole time in its loops, and never reached a client.
Of 90,000 promotes, 62 were not granted without the fix and 342 with it. On the calm host it was 3 and 3. We know no way in which the limiter delays a promote, but three runs cannot rule that out.

**Open.** When one request from each caller is seconds of work, the sockets overflow before any caller has heard of a queue. With 20,000 simulated clients, 33,339 of 60,000 reads still run out of time, 1,405 of them with no hint.
Left to try are longer pauses than 0.8 s, and refusing a round in a flood where it would be repeated.

**Cost.** A flood is now refused where much of it was served late. At four times the capacity, 18,592 of 34,768 writes are served at their first try, where 32,684 were, and the hints reach 20 s. On real processes up to a ninth fewer calls were answered. There is one more duration constant.

**Test.** `OverloadTest.whatACrowdAsksBeyondTheCapacityIsRefusedEarly`, `workThatNewerWorkKeepsPassingIsRefusedBeforeItsTimeRunsOut` and `andAfterAFloodThatIsTwiceAsLarge`. `norDoesACrowdThatOverflowsTheSocketsRunOutOfTime` is an expected failure.

**Ended in 0.9.0,** where ordinary work that hears nobody backs off. `OverloadTest` [now demands it](../the-collapse.md#the-tests).
