# Who goes unanswered at full size

## The problem

In four cases, 0.6.0 left calls unanswered or late at 2,000,000 volumes on 32 cores. We had only their descriptions, so we wrote
[workloads](../docs/benchmark.md#the-method-on-one-machine) for them. The figures of 0.6.0 are from other workloads, and do not compare directly.
Where a description was silent we took the harder reading. Two of the draining nodes die, a zone forgets its locations, and each promote is followed by an attach.
But the million reads take 20 s, as in `stale`.

## The runs

Each figure is one run on real processes, with seed 4101, or 4102 for `zone-power`. The verifier found no wrong answer in any. Each column had a machine of its own.
Brackets give the seconds that all cores together waited for the host, which matters as much as any change. These runs carried [counters](../experiments/waves/case-meter.patch).

| | at first | asking four, first version | all three changes, and later work on the nodes' start |
| --- | --- | --- | --- |
| `stale-drain`: unanswered, of 1,300,000 | 106,000 (548) | 78,000 (710) | 8 (6) |
| `zone-waves`: the promotes' p99 and longest, s. All were answered | 3, 5 (107) | 6, 18 (97) | 5, 11 (60) |
| its unanswered attaches, and returning checks, of 400,000 each | 1,100; 11,000 | 85,000; 295,000 | 9,000; 9,000 |
| `zone-power`: unanswered 15 to 25 s after the boot, and during the waves | 0; 143 (13) | | |
| `six-deaths`: unanswered; cells still short at the fourth death | 0; 44,000 (112) | | |

## The causes

**`stale-drain` runs out of CPU.** We expected stale routes to be the cause, but only 2% of the unanswered reads had been redirected. Most waited for a core, many of them in the load generator.
In the second run the callers had 6 cores and the nodes 18. Of those, queries took 3.5, look-ups 2.0, the sockets 4.9, and the timers of repair's pacer, which run its passes over the rows, 3.6.

**`zone-waves` can feed on itself.** The first 63,000 promotes take 0.7 s. Then attaches fill the machine, and a late promote spends most of its wait before it is sent.
Once queues pass 2 s, every round doubts its route, and each doubt is repeated to one node after another. In the worst run look-ups reached 166,000 a second, though no cell had moved.
Some returning checks are refused after 3 s with a hint beyond their deadline, because a server's 30 checks count as a flood.

**`six-deaths` is bound by the cost of a swap.** The nodes use 21 to 23 cores, where they used 6, and make 2,600 to 7,000 swaps a second. Three deaths need 330,000. Ten cells had four members or fewer from 85 s until the end.

## What we tried

| change | what it gains by itself |
| --- | --- |
| A caller that has heard of queues at several nodes asks four members, even if it has not heard from those. It turns to the others when a reply is late | In a scripted test, 4 requests for 7. In `stale-drain` it applied to 55% of the rounds, and under a third of those asked more |
| Behind queues, a look-up or a search for a server waits four times as long after each silent node, and a doubted route has one look-up at a time | In a scripted test, 4 look-ups in 2 s for 9, and at most 6 searches for 11 |
| A shard's entries are walked without a reader | A look-up's CPU fell from 74 µs to 51, but a query's fell from 16 to 12 on the calmer host. So it gains about a tenth |

The last column looked like a cure, and we took it for one. Then we ran `bench/run` without and with the three changes, in turns on one machine, with no counters and the new seed 4207.
Every promote was granted, and every answer was verified.

| one run each | without | with |
| --- | --- | --- |
| `stale-drain`: unanswered | 825 (37) | 12,856 (28) |
| the promotes' p99 and longest, ms | 1,022; 2,898 | 1,203; 4,455 |
| `zone-waves`: the promotes' p99 and longest, ms | 2,473; 3,437 (20) | 2,611; 4,196 (31) |
| unanswered, none of them a returning check | 22 | 114 |

**Both cases were worse, so the first two changes are only [a patch](../experiments/waves/ask-less-in-a-crowd.patch).** The quicker walk stays, as it changes no behaviour. The earlier gain was probably the calmer host's.
One pair cannot show harm either, or which change did it. We suspect that a caller with one round at a time loses more by waiting for the slowest of four than the nodes gain.
Both cases still miss their targets, which are that all are answered, and that no promote takes over 3 s.

## What else failed

- **Asking four as soon as any node has a queue** made bystanders wait for a hot minority. So did slower look-ups beside one stalled node. Existing tests caught both.
- **A backlog that nothing joins any more was not to be a flood.** As many checks were refused as before, and a simulated burst passed without the rule too. It was in the last two columns, and is gone.
- **Shedding only from 4 s, with no larger share for other work in a long storm,** and always asking four, left the promotes' p99 at 4 s, and 12,000 attaches unanswered.
- **128 promotes in a turn of the caller's loop, and not 32,** halved their wait before sending. They then waited elsewhere: the p99 was 4 s, and 88,000 calls went unanswered.

## The second attempt

We counted the callers' requests by method and by second, with the lengths of their loops' turns and how late their timers ran. That showed five faults.

| fault | remedy | what it gains by itself |
| --- | --- | --- |
| A node sheds by the exchange's random id, so that all members drop the same requests. A repeat kept its id, and so was shed for as long as a queue stood above 1 s | The id gains a top bit for each second of its age | Behind a queue that stands for 20 s, 110 of 300 simulated reads went unanswered. Now 1 does, and none if each has its own caller |
| A backlog that shrank slowly counted as a flood. But when a whole zone asks, each server's pace quickens as the others finish | One of up to 128 rounds is no flood unless it grows | Of 60,000 simulated checks by 1,200 servers, 9,977 were refused. Now none is |
| A caller's loop started 32 promotes in a turn, and a turn read up to 8,192 replies, mostly to attaches | It starts a promote for every 8 replies that it reads, and hands over finished work meanwhile | See below |
| It also ran only 32 timers in a turn. In 24 of 32 loops they were over half a second late, and a promote that needed a spared member waited behind them | A turn runs a timer for every 2 replies, and takes little new ordinary work while timers lag | Not measured alone |
| A route was doubted after 2 s, and a server was sought again after 10 ms, whatever queues the caller had heard of | Both wait for those queues too, for at most 2 s and 0.5 s | See below |

These are single runs of `zone-waves`, in turns on one 32-core machine, with seed 4101 and only the volumes that events touch. None has the first remedy, or the larger share for timers. All were verified.

| | the largest wave's p99 and longest wait, ms | look-ups | searches for a server |
| --- | --- | --- | --- |
| before | 3,075; 3,952 | 140,000 | 707,000 |
| more patient doubts and searches; reads ask five members | 2,460; 3,084 | 31,000 | 546,000 |
| the same patience, and a promote for 8 replies; reads ask four in a crowd | 2,026; 2,505 | 32,000 | 571,000 |
| that, but reads always ask four, and a reply is late only after 250 ms | 2,027; 2,743 | 89,000 | 610,000 |
| a promote for 11 replies, and late after 250 ms | 2,741; 5,310 | 42,000 | 523,000 |

In each of those runs, 8 to 52 attaches or reads still went unanswered.

**The targets were still missed.** We made one run of `zone-waves` with all five remedies and all 2,000,000 volumes. Its cores waited 308 s for the host. Every promote was granted, with a p99 of 2.8 s and a longest wait of 4.3.
But 1,100 attaches and 3,400 checks went unanswered, nearly all of the checks for a hint past their deadline. Before the remedies, on a host that took 119 s, the figures were 3.2 s, 6.6 s, 117 and 770.
That run had 2,300,000 requests for ordinary votes, where earlier ones had 1,800,000. We found that a call whose overdue members left it nobody to spare also asked all seven to vote. A backlog that stood still for a second was a flood, too. Both are changed, and first ran at full size in the third attempt.

### Reads that ask five

A profile of `stale-drain` at a tenth of the size gave the nodes' loops 20% for passes over their rows, 11% for planning swaps, and 7% for look-ups. A look-up now reads its entry in place, which was not timed by itself.

These are the unanswered calls, of some 120,000, in runs at that size: 21 nodes on five cores of a busy machine, with 100,000 reads in 10 s. The runs of a column took turns, and all were verified.

| a read asks | before the remedies | with them | with them, later |
| --- | --- | --- | --- |
| all seven | 280, 145 | 1,883, 1,698 | 52 |
| all seven, and its id does not age | | | 1,955, 117 |
| four, once its caller has heard of a queue | 216, 1,304 | | |
| four, always | 855 | | |
| five, always | 26 | 1, 179 | |

The noise is as large as the differences, but five did better than seven whenever they ran side by side, and saves a seventh of the datagrams. Four leaves a read waiting for the slowest member.
Five is only [a patch](../experiments/waves/reads-ask-five.patch). Even when it applied only behind queues, three scripted tests of overload failed, one of them because bystanders waited for a hot minority.

## The third attempt

We ran both cases with all 2,000,000 volumes on 32 cores, with seed 4101 and [counters](../experiments/waves/crowd-switches.patch). Each row is one run, and all were verified.
The first two ran 5a962f00 on one machine, with a profiler in six processes. The other three ran d47900e6 in turns on another. No change came of it.

| | wait for the host, s | unanswered | promotes: p99, longest, ms | reads: p99, longest, ms | datagrams |
| --- | --- | --- | --- | --- | --- |
| `zone-waves` | 23 | 0 | 2,206; 2,586 | 4,618; 6,477 | 21,800,000 |
| `stale-drain` | 5 | 2 reads | 691; 1,880 | 5,439; timed out | 26,400,000 |
| `stale-drain` | 3 | 0 | 416; 905 | 4,659; 9,599 | 26,600,000 |
| a read asks five if its cell seems crowded | 57 | 0 | 615; 951 | 4,831; 7,848 | 26,400,000 |
| every read asks five, and clients' queues count as a storm | 286 | 0 | 569; 1,048 | 7,220; 9,207 | 21,300,000 |

**On a calm host nearly everybody is answered, but with no margin.** The timeout is 10 s, and the longest attach of `zone-waves` took 8.4. The second attempt's host was far busier, so these runs do not show what its last two changes gain.
In `stale-drain`, 50,000 reads a second arrive, and the callers begin 43,000 to 56,000 rounds. The backlog forms in the first ten seconds.

- **Look-ups did not run away.** In `stale-drain` they stayed between 29,000 and 36,000 a second. In `zone-waves` they were not among the ten commonest requests.
- **The drain already gives way,** since the promotes count as waves. Its steps fell from 18,000 a second to 4,400, and its passes for moves from 930,000 rows a second to 24,000. Pausing it for clients' queues as well left 23,000. We had expected a gain there.
- **The two deaths cost the survivors 29,000,000 visits to rows,** which is about two passes over every table, in the very ten seconds in which the backlog forms. All passes together were 32% of 347 samples of five nodes' Java code. They find the cells that lack members, so we did not slow them. Making them cheaper is the next thing to try.
- **A caller seldom knows that a cell is crowded.** The rule applied to 3% of the reads. Probably a server that sends one read a second has heard from too few of the 126 nodes. Three scripted tests of overload failed with it.
- **Always asking five saves a fifth of the datagrams.** In the first five seconds the reads' p99 was 1.1 s for 3.4. Later it was 8.6 s for 4.6, while the nodes had four cores fewer, probably because of the host. So its effect on waits is unknown. It fails `aHotMinorityHoldsNobodyBack` and `aBurstThatTakesSecondsIsServedWhole`, and stays a patch.
