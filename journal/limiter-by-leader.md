# A limiter that refuses only what cannot be served

A model did this work on four cores of a busy machine. Simulated figures are single runs of `Crowd`, whose seven nodes serve about 25,000 reads a second.

## The problem

When a dead zone returned, some of its servers' checks went unanswered: 1,182 of 413,901 on 32 cores.
An eighth of that workload on four cores (`experiments/stress/timeline.py`) showed the same, with a promotes' p99 of 1.5 s and 121 of 51,872 checks unanswered.
**All 121 ended within 9 s of being sent,** while the median check took 1 s and the nodes were idle soon after. Only a client's limiter ends a call early.

The limiter dated from when a caller asked all seven members in each round. Past a queue of 25 ms it made a random pause after each round, of up to 0.8 s.
Among thousands of clients some drew long pauses in a row. Such a client's line did not shrink for a second, so it took itself for a flood.

| an eighth of the full size, on four cores | unanswered | waits in s: p99, longest |
| --- | --- | --- |
| `zone-waves` before | 121 checks | checks 4.3; attaches 2.7, 7.0; promotes 1.5, 1.9 |
| after | none | checks 2.0, 4.6; attaches 3.1, 5.7; promotes 1.7, 2.0 |
| `zone-power` after | none | attaches 3.9, 7.2; promotes 1.5, 2.2 |

Each is one run, whose history verified. The machine's other cores were busy, so the waits say less than the counts.

## What changed

| change | why | its gain |
| --- | --- | --- |
| No pauses. A caller keeps one round under way | Through a leader a round is one request, so that is restraint enough. And it is fair with no luck: whoever has most left gets the turns of those that have finished | With the next row: a burst of eight seconds' work is served whole on 12 seeds of 12, for 8. A crowd's checks and a load a little over the capacity lose none, for up to 0.1%. Two seconds after a fourfold flood of writes, the longest read takes under 1 s, for up to 2.5 |
| A line loses rounds only while new ones make it grow. It is a flood only if it has been offered twice what it was served, and would take a third of the timeout | Before, a burst was refused if a forecast from its last second said that it would not clear. But the pace rises as other callers finish | See above |
| The newest passes the oldest only in that one's last 2 s, and not in its second half | It starved the oldest calls of a line that was 5 s long | Not measured alone |
| Two replies with a queue, and none without, mean that unheard nodes have one too. It was four | A caller in a large crowd hears one node in each round, and had forgotten the first by the fourth | 20,000 callers at 1.8 times the capacity: 135,877 reads ran out of time without it, and none with it |
| The window is at most 512, for 1,024 | One client's rounds made a queue that no lane saw | A bystander's median fell from 35 ms to under 30 |
| While failovers come, a turn serves 18 other requests, for 24 | With no pauses the nodes have no lulls | A promote's median in a flood of reads fell from 42 to 25 ms, for 6% of the reads. With 16 it was 23, and the flood's tail outlasted a test's 2 s |

## What failed

- **One scout for each leader.** Holding only the rounds of the very leader that is silent lets each caller send one to every node. 20,000 callers then overflowed the sockets, and 4% of the reads were answered. So one silent round still holds those for all members of its cell.
- **Turns of 12** halved a promote's median in a flood, to 18 ms, and cost a quarter of the reads.
- **A pause only for queues of over 250 ms,** and **three pings for all of a caller's requests while it hears nobody.** Each alone nearly saved the 20,000 callers, leaving 750 and 172 to run out. Neither was needed beside the fourth change, and the second would slow reads beside dead members.
- **Letting only one round follow a silence of 3 s,** in place of all. It changed nothing at 25,000 callers, where pings are half of the load.
- **Dropping decisions while a disk is far behind.** We took them for the cause of promotes that waited 4 s in a flood of large writes. The backlog was bounded already. See below.

## Leaders that duelled for one caller

In `DiskFloodTest` a promote took 29 attempts. Each member saw that another had a queue for its disk, forgot its own, and told the caller to leave that one. So the caller left a leader every 40 ms, and all of them went on with its promote and outbid each other.

| promotes in a flood of large writes, four seeds | median, s | longest, s |
| --- | --- | --- |
| Before | about 1.5 | 2.9 to 5.7 |
| A node with a queue for its disk has no time to spare | about 0.9 | 1.2 to 3.9 |
| And only the first leader is left on hearsay. A later one is pinged first | about 0.9 | 1.2 to 1.9 |

## Attaches that were sent once

On the full fleet, 57 of a dead zone's attaches went unanswered, many after one attempt and one hint, and thousands took 4 to 5 s on calm cores.
That fits a leader that holds ordinary work for 5 s to make way for repair, and then refuses with a hint as long. The nodes' side was not traced.
The caller sat out the hint, and then took the next look for its first, which repeats nothing. It now repeats a refused request when the hint ends.

## A dead anchor that had lost its seat

An eighth of `stale-drain` answered every call, but 2,898 of 135,744 reads took over a second, and the longest 9.8 s. Nearly all of the slowest were redirected, and they were an eighth of the redirected ones.
Those cells' old anchor had been drained, and had then died. A busy member looked into a late leader only if that was one of the cell's members, so these callers got no verdict, and sat out a whole turn of 4 s.
A member now offers to stand in for any leader that has no seat. In `HedgeTest` the wait fell from 4,023 ms to under 200.
In the first 9 s after the deaths, the promotes' p99 fell from 2.8 s to 0.7 and 0.4 in two runs, and the reads' from 4.9 s to 2.2 and 1.4. The longest read still took 9.6 s in one of those, which was not traced.

## What fresh seeds showed

Another model ran `OverloadTest` on seeds that the changes above had not seen, and six cases failed on the first. So the first form had been fitted to the test's own.

| failure | cause | cure |
| --- | --- | --- |
| A flood during a cut lasted too long | Rounds that followed a long silence took places in the window. And a round that had met one was not the round that the limiter watched | They go outside the window, and a stalled round becomes the scout |
| A cut after a burst was called overload | Rounds that ran out of time counted as served. And any queue of 10 ms explained any timeout | Nothing is called overload once the last queue should have gone and a reply has had none. A queue must be a fiftieth of the timeout |
| Retries kept reads over 50 ms | They were booked at half of the flood's pace. Small batches then fill the nodes | A third |
| A leader gave up on members that answer only now and then, on 7 seeds of 30 | A question had a lease of two turns, which ended its round | The lease is gone. Cells with no quorum share their repeats anyway. On two seeds of `StarvationTest` no call went unanswered after this, where up to 208 had on others |

Look-ups later waited up to 1.8 s beside two stalling nodes, which the fourth change above took for a flood. For a look-up it takes four again.

Two were not cured. As a flood of writes ends, callers go round the last node with a queue, and the stand-ins' duels can hold a read for over a second.
And a first read at a hot node takes over 250 ms if the member that its caller pings is hot too.

## At full size, and beyond

**The first form did worse on 32 cores than on four.** Full-size `zone-waves` at 2b725d1e answered every promote and attach, with a promotes' p99 of 1.7 s. But 2,890 of 413,901 checks ended early, where the old limiter had lost 1,182.

The likely cause is that a burst of two seconds ends just as its clients take their third look, so a few stragglers pass for growth. We had no trace of that run, so this rests on the simulator.

| 3,840 clients send 180,000 checks in 2.3 s | refused |
| --- | --- |
| The first form | 142 |
| A line of two rounds or fewer begins anew, and arrivals that have fallen by a third are no flood | 33 |
| And a look every 1.1 s | none |
| A look every 1.2 s | none, but floods of 4 s were then judged too late |

Our first guess was that earlier reads had aged the line. That showed only behind a load well over the capacity: 37% of the checks were then refused, and 2.5% with the first cure.
The margin is thin by design. To one client, 30 checks in 3 s look like a flood of 4 s, which the tests want refused.

**The second full-size run was far worse, and a busy host is enough to explain it.** At 0a2d3469 the same seed left 108,041 calls unanswered, of which 50,279 were attaches and 56,669 checks. Every promote was answered, with a p99 of 3.9 s, and the history verified.
The host took 1.5 cores on average. The code had changed too: the lease was gone, so leaders keep questions that their callers have left; turns amid failovers served 18 other requests, for 20; and the hedge had become more patient in waves.
The good runs of an eighth above are all from before those changes, so we suspected the lease. We played three variants on one virtual machine of 32 cores, in the order of the table.
The third is 3a36561c with only the lease put back: 3038e275 reverted in `Hedge`, `Petition`, their call in `Conversation`, and replica's sources.

```sh
./tidepool workload zone-waves /tmp/w --full --trim --seed 7411 --warmup-ms 4000 && experiments/stress/timeline.py /tmp/w
```

| code | stolen CPU, s | unanswered | attaches | checks | others | promotes' p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 2b725d1e | 3 | 1,161 | 0 | 1,161 | 0 | 1,206 |
| 3a36561c | 15 | 255 | 0 | 255 | 0 | 1,910 |
| 3a36561c with the lease | 58 | 64,809 | 25,652 | 38,816 | 341 | 4,745 |
| 3a36561c with the lease | 57 | 90,609 | 12,940 | 77,310 | 359 | 3,263 |
| 3a36561c | 22 | 23,934 | 2,958 | 20,923 | 53 | 3,090 |
| 2b725d1e | 156 | 209,153 | 87,243 | 120,061 | 1,849 | 4,590 |

Every run answered all 400,000 promotes, and its history verified. Stolen CPU is the steal time in `/proc/stat` over a whole run of 120 to 139 s, of which the storm is only a part.

- **The collapse needs none of the later changes.** 2b725d1e left 1,161 calls unanswered, and 209,153 eleven minutes later, when the host took 1.2 cores on average.
- **The lease does not prevent it.** Both runs with it collapsed, so it stays out.
- **These runs do not rank the variants.** Each has two, and the host's load changed between them: both with the lease lost more CPU than both without. A smaller gain or loss from 3038e275, bc0722ea, 79259567 or d5a18abc could hide in that spread. None was played alone.
- **The unanswered calls roughly follow the stolen CPU, which we did not control.** Two runs on another machine, both cut off before their totals, fit less well. bc0722ea lost 18 s and left at least 13,276 checks unanswered. 8c3b2815 lost 71 s, yet answered every attach that was due from 12 to 18 s.

So this storm is at the edge of what 32 cores can do, and the fault is how steeply the answers fall past that edge. No run answered every call.
To compare two commits, use cores that nobody shares, and take some away on purpose. One run of each says nothing.

**Beyond the capacity, the answers a second still fall.** With 1.4 times the eighth's volumes and a new seed, after those changes and on a machine whose load was near 200, 18,240 of 214,436 calls went unanswered. No promote did.
Calls that ended fell from 35,000 in 3 s to 9,000. Attaches pass the limiter, so lanes grew past 1 s, and the two nodes that we watched refused over half of the questions.
Reports of slow promotes (`history.slow` and `inspect.waits`) were then a tenth of their requests.

## What is left

- Put attaches through the limiter, ahead of its line, and shed by a request's own time and not from 1 s. Neither was tried.
- With 25,000 callers on those seven nodes, most reads run out of time. With 40,000, so do promotes, as they did before.
- Some of `OverloadTest`'s old limits stay expected failures. Four are at or below the network's own time for the path through a leader, and one needs a caller to know of a hot node before it has asked it.
  A promote's median in the largest floods is 30 to 50 ms, for under 30.
- A stand-in still takes two phases with all seven members. In an eighth of `zone-waves` that was about 3% of the promotes and 10% of the returning checks, so batching them was not built.
