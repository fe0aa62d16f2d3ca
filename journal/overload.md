# Overload: who says no, and where

## The problem

The first dispatcher had a queue of 8,192 for each priority, and refused when one was full. On 9 nodes held to 2 cores,
with 600 clients and `flood` at 26,000 operations a second, it answered 796 a second. The kernel dropped 1.1 million
packets, the median promote took 3.4 s, 7,742 operations ended `unknown`, and 5 s after the flood the median wait was
still 8.6 s. Every unanswered request was sent again for 10 s, and the nodes spent their time refusing.

The machine was shared and noisy, so the options were compared in virtual time, with `Crowd`: seven nodes whose loop
spends 60 µs to read a packet and 140 µs to send one, behind a socket of 5,000 packets. That is 5,000 reads or 2,170
writes a second. It collapsed just as the real cluster had.

## Options for the first brake

Answers a second over a 4 s flood from 300 clients, one seed. From the third row on, each adds to the one above.

| design | reads, 2 times | reads, 10 times | writes, 10 times | promote p99 in the reads at 10 times |
| --- | --- | --- | --- | --- |
| refuse when the queue is full | 784 | 1,081 | 72 | unanswered |
| replies report the delay d; a client sends to a node once in d²/50 ms | 2,925 | 650 | 396 | 3,061 ms |
| a window of 25 ms/d in its place; copies dropped; ten refusals a second for a caller | 4,634 | 2,113 | 1,748 | 647 ms |
| 16 refusals a turn; client work first repeated after 160 ms, not 40 | 4,885 | 3,357 | 1,769 | 371 ms |
| the window closes by steps; shed all at 300 ms, not 400; repeat after 2d, not 3d | 4,895 | 3,968 | 1,919 | 380 ms |
| **d is the larger of the oldest request's age and the time to serve the queue** | 4,895 | 4,252 | 1,945 | 358 ms |

Then one part at a time was taken out of the last row.

| without | reads, 10 times | writes, 10 times |
| --- | --- | --- |
| the client's brake | 432 | 225 |
| shedding by exchange id (each node draws for itself) | 4,185 | 1,929 |
| the lane for votes and decisions | 4,252 | 1,808 |

The brake is nearly everything. We had expected consistent shedding to matter, since a write needs 4 of 7 twice. It
is worth 2%, because with the brake a node sheds only in a flood's first second. It is two lines, and stayed.

## What failed

**Pacing by rate** looked ideal: no state in the node, no permit to leak, and a fair share by construction. But it
oscillated, even with 20 clients. Our reading is that nothing tied sending to answers: as soon as a report faded, a
second's backlog went out before the next report came. That version also heard only the four fastest members, since
later replies found their exchange closed. Replies now carry their priority, so that all seven count.

**A dead half second** followed the start of each tenfold flood: 4 answers a second, with idle nodes. We blamed the
window's longest pause, and closing it gently shortened the gap but did not end it. It went when requests that had been
dropped in silence gave up their places sooner.

**The oldest request's age lags.** At ten times the load, a queue that is 300 ms old holds seconds of work, most of
which is abandoned before its turn. The test of 80% goodput failed on this, and the estimate from length and speed fixed it.

**Newest first starved bystanders.** A hot volume's session rejoins the held rounds after each of its own, and is
always the newest. Other reads of the same clients had a p99 of 3,787 ms. Going in order while at most 4 are held made it 136 ms.

**More refusals** (64 a turn, not 16) helped 3,000 clients at ten times the load, and hurt them at twice the load and in a storm.

## A crowd of thousands

That design kept 83 to 99% with up to 300 clients. With 3,000 it kept 70% at twice the load and 21% at ten times. On real
processes (3,000 servers, 70,000 operations a second) it had a second fault: for 10 s *after* the flood, new operations
waited up to 9 s, behind the flood's own retries.

The cause of the first is arithmetic. Seven simulated nodes need 0.6 s to answer 3,000 clients once. Until then a client
had no report and sent everything. The node shed from 150 ms on, mostly in silence, and what was shed came back. Each
rule that made sense for 300 clients added load.

Goodput of reads from 3,000 clients at ten times the load, one seed, as a share of what the nodes serve when all seven are asked:

| design | goodput | promote p99, ms | 10,000 clients |
| --- | --- | --- | --- |
| before | 21% | 1,772 | not run |
| silence holds a client back; a pause in proportion to the delay; shed at 150 to 300 ms as before | 43% | 3,337 | 30% |
| shed at 0.6 to 1.2 s, and first repeat after 600 ms | 95% | 185 | 39% |
| the same, repeating after 250 ms | 52% | 2,670 | 37% |
| the same, with no pause | 67% | 766 | 40% |
| repeat after 250 ms, but never start a round over; shed at 1 to 2 s | 88% | 257 | 52% |
| and ask 4 of the 7 crowded members | 132% | 246 | 76% |
| and repeat to only 2 members while none replies, with the smaller changes below | 148% | 180 | 93% |
| **and serve 24 a turn, not 64, while the socket is backed up** | 149% | 124 | 89% |

**Refusing less was the cure.** We set out to make refusals cheaper and better agreed among a cell's members. But a
refusal costs what an answer does, and a client that waits for an answer sends nothing else. So a long queue is the
cheapest brake that there is, and failovers have a lane of their own anyway.

**Silence as a signal** had been put aside, since a cut looks the same. It is safe if it only holds rounds that need the
same silent members, and never refuses them. It costs ordinary work up to a second or two after a cut heals.

**Asking four** is the one way that we found to raise capacity, and not only to keep it. It needs a timer, so it is never
used for a promote, or at calm nodes. Only members that have lately reported are counted on, so a dead one costs little.

**Booked retries** ended the long tail. In the replay, the median wait in the second second after the flood went from 8.3 s
to 7 ms. The price is that a burst of several times the capacity, which lasts over 3 s, loses more operations to a 10 s
limit than eager retries would.

Wrong guesses, and what showed them:

- **Letting held rounds go once their nodes looked calm.** Spared nodes' reports expired, and a client sent 2 s of backlog
  at once. `OverloadTest` caught it. A round that has waited for a queue now waits for the window.
- **A pause for everyone.** It raised bystanders' p99 beside a deaf caller to 262 ms. It now grows with the client's own backlog.
- **Fewer replies of "queued"** (4 or 1 a turn, not 16) to save their cost: 122% and 121%, against 132%.
- **Serving only 8 a turn while backed up.** Promotes gained little over 24 (p99 115 ms against 130), and recovery took
  seconds. Even at 24 it was slow, until we saw that the short turns inflated the reported delay, and with it shedding and every wait.
- **A dip 4 s into each real flood** looked like the brake's first refusals. It came in `hot-volume` too, and went when the
  warm-up was 12 s longer. We take it for repair's first pass over the cells.
- **Look-ups were outside the brake.** In `hot-readers`, 3,000 servers that had to find the volumes first got under 2,000
  answers in each of the first two seconds. With look-ups held behind an overdue one, the second rose to 5,400 and the
  promotes' p99 fell from 566 to 303 ms. The first second is still poor.

## A stale crowd

100,000 stale reads in 5 s from 10,000 servers, at 20 live nodes on three cores. One verified run each, on builds that differed
in other ways too.

| design | answered a second meanwhile | promote p50 / p99, ms |
| --- | --- | --- |
| repeats go to all 7; 8 served a turn while backed up | 879 | 735 / 2,229 |
| repeats go to 2; unheard nodes count as crowded when all heard ones are | 3,606 | 265 / 1,053 |
| a redirected round waits for a new place; 64 served a turn | 2,693 | 570 / 2,354 |
| **the same, with 24 a turn** | 4,930 | 64 / 550 |

The nodes' sockets held 6 to 7 MB, and promotes waited in there. The brake had judged each round by the members that it
knew, which had given up their seats and were idle, and then let it go on to the crowded ones.

The first full run had 500,000 volumes, each read by both copies. Only 43% of the cells had moved when four nodes were
killed, so 960 cells lost their majority, and 2,236 operations failed. That was the workload's fault. It now kills three,
and gets its million pairs from fewer volumes and more servers for each. That change also dropped the step in which a rack
forgets its locations, for no good reason, and it is back. Many deaths are fair once the drain has ended, which a workload
cannot know. So the runs in the docs use a drain that ends in about 20 s, and widen the kill to half of the drained nodes.

## What a second look found

**The brake had a head of the line.** It let rounds go in order, and stopped at the first that could not go. We had argued
that silence holds only rounds that need the same members, but such a round also blocked all behind it. In a new test, 40
clients read cut-off cells and then sent a one-second burst to healthy ones: some of the burst was never answered. A flood
during a cut kept 74% of capacity. Rounds behind a long silence are now set aside, and both tests pass.

Setting aside must not touch a crowd, whose silence is a queue. Simulated writes from 3,000 clients at ten times the load:

| set aside | goodput | p50 2 s afterwards, ms |
| --- | --- | --- |
| never | 97% | 29 |
| after 100 ms of silence | 87% | 196 |
| after 500 ms | 91% | 179 |
| **after 500 ms, and recalled as soon as the silence ends** | 95% | 67 |

Skipping blocked rounds in place was not built: each finished round would scan up to 16,384 of them. Promotes never
entered the line, and a test now holds that for a volume whose reads are held.

**"All are answered in the end" could not be seen**, as a replay gave up after 10 s. With `--retry-seconds 600`, a million
stale reads in 20 s showed operations that were never told to retry.

| a timeout gets a hint when | never answered, of about 1,020,000 |
| --- | --- |
| the round is still held | 3,057 |
| or a node has just reported a queue | 12 |
| **or the client had a backlog in the last 10 s** | 0 and 0, in two seeds |

The first row had three dead hosts and the others eight. We take the last 12 for look-ups that were held for most of their
time and then answered by an idle, drained node. The price is that a cut during a flood is first reported as overload.

**Bookings counted rounds, and callers retry operations.** At 100,500 a second, real nodes stayed saturated for 5 s after
the flood. We suspected the window's pauses, but the history showed that nearly all answers were to retries from the
flood's first 3 s. Each round refused then held about a dozen operations, and had booked one turn. The simulation hid this,
since its callers all came back in the same instant and shared a round again.

| booked | p50 in the first, second and third second afterwards, ms | p99 in the third | writes `unknown` |
| --- | --- | --- | --- |
| a turn for each round | 279, 314, 116 | unanswered | 746 |
| **for each operation** | 84, 1.5, 1.6 | 13 ms | 7 |

One run each, same seed. The price is longer hints: with a limit of 10 s, 887,000 of a million operations failed, not 804,000.

**Still open.** With 3,000 servers, a few operations wait seconds for up to 5 s after a flood. We have not found why.

## A little too much

In the benchmark a stale read waited 4.5 s, while most took well under a second.
We had each client note every hold, send and reply of a slow request, and played `stale-discovery` with 18 nodes and 3,000 servers on four cores.
The eight slowest had spent nearly all of their 4.6 to 4.8 s held in their own client, and nodes then answered in about 20 ms. Of 68 rounds that were refused,
53 had joined a line of two to four. One server had three reads refused with 6 s left, and told to come back after their deadline. The generator was saturated too, so that run gives causes and no figures.

Three rules that were made for a tenfold flood worked together on a client that had fallen a few rounds behind by chance:

1. With four rounds held it made the longest pauses. So it got less than the clients that were not behind, and fell further behind.
2. With five, the newest went first, and the oldest waited until the load ended.
3. After 3 s any backlog that was not shrinking was a flood. Its rounds were refused, and booked at half of that client's slow rate.

`OverloadFigures` shows the same. Loads are shares of what the nodes serve when all seven are asked, and their real limit is 160 to 170%. Callers retry as hinted.
Each cell has the longest wait in seconds, and how many of 60,000 to 90,000 reads took over 10 s.

| option | 300 clients, 170% for 10 s | 3,000, the same | 1,000, 180% for 10 s | 3,000, 200% for 4 s, then 80% | verdict |
| --- | --- | --- | --- | --- | --- |
| As it was | 2.6; 0 | 9.8; 0 | 14.7; 63 | 20.6; 69 | |
| In order until it is a flood | 2.8; 0 | 7.4; 0 | 12.4; 35 | 20.7; 57 | The order, which we had suspected, is the least of the three |
| In order, and a flood needs 2 s of backlog | 0.5; 0 | 7.6; 0 | 12.9; 23 | 20.7; 55 | With long pauses, four rounds are 2 s |
| In order, and refused after 1.5 s, not 0.7 | 0.5; 0 | 6.2; 0 | 9.1; 0 | 11.8; 14 | The nodes are still busy 2 s after a tenfold flood |
| The same after 1.8 s, with retries booked at the full rate | 0.5; 0 | 6.1; 0 | 7.9; 0 | 6.2; 0 | Such retries keep a tenfold flood going, and new reads wait 9 s |
| In order; the longest pause from 32 rounds, and a flood from 8 and 2 s | 0.6; 0 | 2.2; 0 | 9.4; 0 | 12.0; 5 | 3 to 5% less goodput with thousands of clients at twice the load |
| **In order; the longest pause from 16 rounds, and a flood from 16 and 1 s** | 0.5; 0 | 3.8; 0 | 10.5; 1 | 4.2; 0 | Chosen |

Newest first remains for a line whose oldest round has used half of its time. In order, callers with short timeouts would all be sent just as their time ran out.

The promotes' waits did not change. The price is in the median and in the recovery. In the last column the median went from 177 to 250 ms. A crowd in which each client is only
a few rounds behind is now served and not refused, so it lasts longer: 2 s after 3,000 clients wrote at twice the capacity, reads have a p99 of 1.4 s, where they had 0.26.
After a tenfold flood from 10,000 clients it is 5.5 s, where it was 2.0.

Two things stay as they were. After one second at ten times the load, 202 of 62,500 reads still get hints past their deadline, down from 952. And a tenfold flood from
3,000 clients with timeouts of 0.3 s gets 2% of the nodes' capacity, since one request from each already makes a longer queue than that.

## A forecast of seconds

As the benchmark's dead zone returned, 4 and 12 of some 200,000 checks went unanswered. We took that for the fault above, since all were due over 3 s after the first. That was wrong.

With the same notes in each client, we played `zone-death --full --trim --warmup-ms 6000 --seed 9502` six times on 32 cores. In five runs no check waited over 131 ms, with or without the change to the limiter.
In the other, the host kept the machine's cores waiting, and the checks' p99 was 406 ms for a second. Twelve took over 1 s, and the three slowest 2.6 to 3.3 s. None of those three had been held.

Each had three answers within 0.3 s, two refusals with hints of 1.4 to 3.2 s, and nothing from the other two members. It then waited for twice the delay that the nodes had reported, asked again, and was answered at once.
A node reports the larger of its oldest request's age and a forecast: the queue's length times the time that a request has lately taken. A moment without a core counts as such time.
In `DispatcherTest`, a gap of 0.3 s makes 5,000 requests look like 2.9 s of work. From 1 s a node sheds, mostly in silence, and a report may be 5 s, which keeps a client quiet for 7. We did not catch an unanswered check, but that would make one.

| option | verdict |
| --- | --- |
| Judge the pace by the quicker of the last two turns | It mends one gap, and not a run of them |
| Hints by the age alone; or repeat after at most 1.5 s | Each mends one use of the wrong figure, and the node still sheds |
| **The forecast may exceed the age by 0.5 s** | Chosen. It bounds shedding, hints and the wait before a repeat alike. A flood's start still shows at once, since clients make their longest pauses from 225 ms |

We then played half of that workload three times with the bound and three times without, and stopped all 36 nodes for three spells of 0.12 s amid the checks. Every promote and check was answered.
Without the bound the longest checks took 7.8, 0.7 and 0.6 s, and the first had waited out such a report for its full 7 s. With it they took 2.7, 0.8 and 1.7 s.
The host took far more from some runs than from others, and most from the one of 7.8 s, so this confirms the cause but does not measure the gain.
The 2.7 s show what is left: a node that is really a second behind still sheds, and its caller still waits twice the report.

The simulated crowd did not show this fault, and so could not rank these. Its nodes are ten times slower, and where they reported seconds, their queues really took that long.

## Storms

4,000 promotes in 200 ms, four times what the nodes can serve. Decisions were still announced at once, so 8,000
messages at a node is the least.

| design | 40 clients: p99, messages at a node | 400 clients |
| --- | --- | --- |
| first version | 2,750 ms, 24,669 | 2,934 ms, 24,675 |
| repeats wait for the reported delay | not run | 1,393 ms, 12,154 |
| and copies of queued requests are dropped | 852 ms, 8,161 | 1,194 ms, 11,570 |
| and a lower lane gets 8 of a turn, not 4 | 614 ms, 8,118 | 932 ms, 11,321 |

The last gain was not the aim, and we have not explained it. That change was made because a real `storm-at-once` refused 23
ordinary operations. Clients with one promote each hear no report in time, and still send twice what is needed.

Refusing whatever was held for 1 s also mistook a burst for a flood. After a real `storm-at-once`, 60,000 deposed
primaries checked within 2 s, and some 15,400 checks were refused with most of their 10 s left. A backlog now has 3 s to clear
before any of it is refused. The simulated floods kept their goodput.

## Writers of one volume

4,000 writes in 4 s. A driver that was outbid backed off for up to 32 phases, even with a command proposed. Meanwhile
the cell could drop that command's receipt, and the outcome was `unknown`.

| longest back-off in phases: proposed, not proposed | 10 writers: unknown, p99 | 100 writers | 600 writers |
| --- | --- | --- | --- |
| 32, 32 | 134 | 618 | 455 |
| 1, 32 | 0, 482 ms | 0, 2,816 ms | 0, 7,016 ms |
| 1, 256 | 0, 1,689 ms | 0, 3,908 ms | 0, 5,545 ms |
| 2, 256 | 0, 1,422 ms | 0, 3,777 ms | 0, 5,579 ms |
| **2, 32** | 0, 455 ms | 0, 3,407 ms | 0, 6,652 ms |

A few writers are the likely case, so the short limit stayed.

## Not tried

- **Priority in the clear header**, to drop a flood before opening it. It
  would need separate packets for each priority, and would not save the system call.
- **A socket of their own for failovers**, so that they never wait behind unread packets. It needs a second port on each node.

## Measuring on a shared machine

Nine JVMs on two cores spent 2.2 of a hot client's first 4 core-seconds compiling, so later runs moved the compiler threads
to other cores. Promotes that seemed to take 2 s had waited 2.0 s in the starved generator and 46 ms for the cluster. A hot node made with `nice` and a spinning rival was
not starved at all, as its empty socket showed, so it is now stopped and continued. With 20,000 volumes, goodput seemed to
rise by half under a tenfold flood, because operations shared rounds. The floods now use 100,000. In one `hot-client` run the
generator's thread fell 7 s behind, and the promotes of the 120 clients that share it did too.

## Figures before 0.4.0

Each replayed figure is one run on real processes, whose history passed `verify`. The machine was a shared 32-core AMD EPYC,
busy with other work on its other cores. The commit is 6cf6886 unless another is named.
`experiments/overload/confined.py` holds the nodes to a few cores, so that the generator can outrun them. Waits there
include the wait for a core: with nine nodes on one, a promote takes about 60 ms as soon as that core is full.

### Floods

Nine nodes share one core. The generator and the nodes' compiler threads have five. The flood lasts 10 s, with 600
promotes, and is 80% reads and 20% writes. The peak that the nodes serve with next to no refusals is about 6,500 a second.

```sh
./tidepool workload flood /tmp/w --nodes 9 --zones 1 --volumes 100000 --failovers 600 --rate 500 --warmup-ms 12000 \
  --servers 600 --load-rate 65000
experiments/overload/confined.py /tmp/w --history /tmp/h.csv --scratch /tmp --node-cores 0 --generator-cores 1-5 \
  --confine-at 10 --loops 4 --heap 4g
```

| servers | offered a second | answered a second | promote p50 / p99, ms | others 2 to 3 s afterwards: p50 / p99, ms |
| --- | --- | --- | --- | --- |
| 600 | 6,600 (1 times) | 6,400 | 58 / 98 | 3 / 17 |
| 600 | 8,600 | 6,500 | 61 / 108 | 7 / 47 |
| 600 | 13,600 (2 times) | 6,400 | 61 / 112 | 5 / 27 |
| 600 | 16,500 | 6,300 | 60 / 102 | 13 / 57 |
| 600 | 65,600 (10 times) | 6,600 | 60 / 119 | 6 / 28 |
| 600 | 80,600 | 7,700 | 60 / 154 | 2 / 11 |
| 3,000 | 8,100 | 6,000 | 76 / 132 | 11 / 523 |
| 3,000 | 13,600 (2 times) | 6,200 | 75 / 136 | 5 / 1,838 |
| 3,000 | 65,600 (10 times) | 6,400 | 74 / 161 | 9 / 3,147 |
| 3,000 | 80,600 | 7,000 | 75 / 235 | 4 / 35 |

Every promote was granted, and every operation that failed had a hint. Up to 23 writes a run ended `unknown`. No node grew
past 174 MiB resident. Answers rise at the highest rates because more operations share a round. Before a flood, the p99
is 7 to 38 ms. With 3,000 servers it took up to 5 s to get back under 50 ms.

### Hot spots

As above, with 20,000 volumes and 600 servers. The hot node is `flood` with the nodes on four cores and `--hot-node 12 10`,
which lets one node run 2% of the time. Its socket filled, and its seats were moved to the others, which the promotes felt.

| workload | offered a second | answered a second | promote p50 / p99, ms | others 2 to 3 s afterwards: p50 / p99, ms |
| --- | --- | --- | --- | --- |
| `hot-volume` | 100,600 | 21,600 | 9 / 22 | 2 / 15 |
| `hot-client` | 100,600 | 72,200 | 21 / 60 | 5 / 105 |
| `hot-readers` | 100,600 | 22,200 | 58 / 122 | 4 / 67 |
| one hot node | 5,600 | all | 5 / 38 | 2 / 9 |
| the same, with no hot node | 5,600 | all | 4 / 8 | 1 / 2 |

Every promote was answered. In the first three, 123 to 1,099 writes ended `unknown`, all at the end of their 10 s.

### A stale crowd

`stale-crowd --nodes 24 --volumes 50000 --servers 10000 --duration-ms 40000` makes a million pairs of server and volume, and
1,500 promotes. Discovery is frozen from 40 s before the crowd until 15 s after it, and 16 nodes are drained behind it. The
`kill` row was widened from three of those to eight. Refusals are retried with `--retry-seconds 600`.

| reads | node cores | answered | read p50 / p99 | promote p50 / p99 / longest, ms |
| --- | --- | --- | --- | --- |
| none; promotes over 30 s | 5 | | | 2.0 / 7.5 / 25 |
| 1,013,654 in 250 s | 5 | all, with no refusal | 4 ms / 220 ms | 3.4 / 19 / 127 |
| 1,004,423 in 20 s | 2 | all, within 150 s | 73 s / 130 s | 75 / 243 / 1,365 |

Every promote was granted. The last row is over five times what the nodes serve, so most of its retries came after the thaw.

### Without roster, catalog and discovery

`storm` and `storm-headless`, with `--volumes 60000 --failovers 4000 --warmup-ms 10000`, in a plain `replay` on six cores, at
b67c4fc. Every operation was answered.

| seed | promote p50 / p99 with them, ms | without them |
| --- | --- | --- |
| 223 | 1.8 / 5.9 | 1.9 / 5.5 |
| 224 | 1.8 / 7.3 | 1.7 / 5.2 |
| 225 | 1.7 / 6.4 | 2.1 / 7.3 |

### Simulated

`OverloadFigures`, in core's tests, runs the real client and member code in virtual time, with one seed. Seven nodes serve
5,000 reads or 2,170 writes a second when all are asked, and a refusal costs as much as an answer. Asking four takes
goodput over 100%. The flood lasts 4 s. `OverloadTest` holds cases of up to 3,000 clients.

| clients | load | goodput, of capacity | promote p50 / p99, ms | read p99 2 s afterwards, ms |
| --- | --- | --- | --- | --- |
| 300 | reads, 2 times | 165% | 9 / 15 | 2 |
| 300 | reads, 10 times | 177% | 10 / 26 | 2 |
| 3,000 | reads, 2 times | 157% | 11 / 17 | 2 |
| 3,000 | reads, 10 times | 151% | 11 / 124 | 2 |
| 10,000 | reads, 2 times | 96% | 16 / 35 | 269 |
| 10,000 | reads, 10 times | 89% | 15 / 429 | 5,502 |
| 300 | writes, 2 times | 117% | 9 / 14 | 2 |
| 300 | writes, 10 times | 118% | 8 / 13 | 2 |
| 3,000 | writes, 2 times | 96% | 11 / 16 | 1,372 |
| 3,000 | writes, 10 times | 99% | 10 / 50 | 1,605 |

## The values in 0.5.0

### In a node

Requests wait in five lanes. A turn serves 64 in this order, and at least 8 from each lane, so that none starves. Once
failovers have had a queue for half a second, as when a zone dies, each of the two lanes of other client work gets at least 24. While
the socket is backed up, the last three lanes get 24, so that failovers and heartbeats are read sooner. Background work is also
limited by its size, to about 4 KB a turn, or 1 KB while other requests are queued.

| lane | holds | memory | refuses |
| --- | --- | --- | --- |
| heartbeats | probes | 1 MiB | when full |
| failovers | all that a promote needs | 32 MiB, about 90,000 promotes | when full |
| sequels | votes and decisions of client work that has begun | 8 MiB | when full |
| clients | reads, first phases, look-ups | 8 MiB | when full, and as below |
| background | repair, moves, gossip, bulk creation | 8 MiB | when full |

With a heap under about 310 MiB, all lanes shrink alike, to a third of what the node [keeps free of rows](../docs/capacity.md).

| delay in the client lane | what happens |
| --- | --- |
| 10 ms | Replies report it, and clients slow down. In any lane, a copy of a queued request is dropped |
| 20 ms | A caller or cell that has over half of the queue, and over 256 requests in it, is refused |
| 1 to 2 s | From none to all new requests are refused. The choice goes by the request's random id, so a cell's members drop the same ones |

A node's hint is one to two times the sum of 50 ms and the delay. In the client lane it tells each caller at most ten
times a second, and at most 16 callers a turn. The other refusals are silent, and the metrics count both.

**A slow disk** delays only that node's votes, and no quorum waits for it. Once 16,384 answers await a sync, the node
refuses whatever else would, with a hint of 200 ms. For failovers the limit is 65,536.

### In a client

A *round* serves all the operations that wait for one volume. Rounds and look-ups pass the client's *limiter*. Promotes, attaches and
writes that are already proposed never do.

| when | what the limiter does |
| --- | --- |
| 4 of a cell's members have reported a queue in the last 2 s, or the last 4 replies of all have | The round needs a place in the window. It first asks only 4 of those members, preferring short queues, and the others if that is not enough. Votes and decisions still go to all 7 |
| only a minority has | Nothing, unless the client is already holding other rounds for a queue |
| a round is 10 ms overdue, with 4 members silent | Rounds that need the same members wait for it. That is no refusal: the cause may be a cut. After 0.5 s they leave the line to rounds for other cells |
| a look-up is overdue | Other look-ups wait for it, for up to 1 s |
| a cell turns out to have moved to crowded nodes | The round waits for a new place |

| limit | value | beyond it |
| --- | --- | --- |
| window | 25 ms divided by the delay; at 1, a random pause between rounds, of up to 0.8 s if 16 are held | the round is held. The oldest goes first, or the newest while the oldest has used half of its time |
| time held | 0.7 s, once the client has held rounds for 3 s, those beyond 16 would take over 1 s, and they are not clearing fast enough to end within 9 s; until then, and for the last round, the timeout | `OVERLOADED`, retry in 0.25 to 20 s |
| operations waiting for one volume | 512, and 16 more promotes | `OVERLOADED`, retry in 50 ms |
| operations in one client | 16,384, and as many more promotes | `OVERLOADED`, retry in 100 ms |
| one action | 128 KiB | `IllegalArgumentException` |
| one slot | 32 commands, or about 8 KiB | the rest take the next slot |

**A hint is a booking.** Each refused round gets a later time than the one before, with room for each of its operations, so
that retries come back at half the rate at which the client has been served. Past 10 s ahead, hints are spread from 10 to
20 s. A promote need not wait for one.

**A timeout gets a hint too**, if a node has just reported a queue or the client has held rounds for one in the last 10 s.
So a cell that is cut off during a flood may show as `OVERLOADED`, and as `NO_MAJORITY` only afterwards. A write that was
already proposed ends as `Unknown`.

A request is sent again no sooner than twice the delay that its nodes report. A promote also waits three times as long as
its slowest reply took, up to 0.5 s, because no node reports a wait for a socket or a core. Ordinary work with no reply at all is
repeated to two members in turn, after 0.25 s and at least once a second. A node's own driver, which serves its HTTP and
gRPC callers, has one client's share.
