# Senders that fall behind

Three misses had one mark: operations that were sent seconds after they were due. At [full size](scale.md), 11% of the stale
reads went unanswered, and a storm at once took 2.0 s. On one machine, a [dead zone](benchmark-history.md#a-dead-zone) once left
7,323 promotes unanswered. We suspected retries, look-ups and key derivation. It was none of those.

## A share on two cores

One `play` of 160 servers shared two cores with seven nodes, in a cluster of 12 or 24 on one machine. Seven busy loops stood in
for a slower machine and its tunnel. That reproduced both misses of the full size. CPU was read for each thread, and every
history verified.

- **A stale read is cheap.** It took 1.0 attempts and 0.5 to 0.9 redirects, and 160 to 480 µs of the sender's loop, less when
  a backlog made batches. A promote at once took about 230 µs, half of it in the kernel. Key derivation did not show.
- **The loop was waiting for a core**, for 14 s of 15. Linux shares CPU between sessions, and `up` gives each node its own. So a
  player that stands for 160 machines got a fourteenth of two cores.
- **The optimizing compiler took half of that.** The rehearsal's code was thrown away at branches that it had not taken. Merely
  opening the share's socket undid the cipher's key schedule, whose first use is such a branch.

| three alternated runs | 0.2.0 | **a node's JVM flags, and no speculation** | that, with nine times the CPU weight |
| --- | --- | --- | --- |
| 400 stale reads a second during a drain: latest start, s | 3.8, 5.6, 7.1 | 0.13, 0.11, 0.15 | 0.03, 0.01, 0.02 |
| 1,000 promotes at once: last answer, s | 2.1, 2.2, 2.3 | 1.7, 1.5, 1.6 | 0.53, 0.40, 0.54 |
| the same without the busy loops | 0.90, 0.78, 0.81 | 0.61, 0.60, 0.51 | 0.30, 0.33, 0.24 |
| compiling in that burst, ms of CPU | 1,041, 574, 590 | 39, 37, 29 | 29, 31, 31 |

The launcher now gives `play` those flags, and a quarter of the rehearsal. The middle column's stale reads are near a cliff: with
speculation left on and a profiler attached, one run was 5.3 s late again. The weight is the operator's to give, by
`echo -10 >/proc/self/autogroup` in the player's own session. It takes from the nodes only what the player uses.

| not kept | why |
| --- | --- |
| A node's flags alone | The cipher was still compiled again in the burst, for 215 ms |
| A cipher for each server | Key schedules were 9 to 14% of the loop. A real client has one key and never pays that, but the weight gains far more |
| Rehearsing after the sockets open, in `replay` too | No gain showed, and its storms may have compiled more. It was in the runs below |
| A thread priority of -10 by JVM flag | The JVM refuses it. It was passed on untested, and cost a trial on 264 machines its histories |

A new node also opens its socket after its rehearsal. It compiles the cipher again within seconds of its first traffic, so that was left.

## The dead zone

The history of the bad run had not been kept, but none of its promotes had ended `unknown`, as half of those that are sent and then run out of time would.
A new full run of 0.2.0 on a noisy host left 58,864 promotes and 202,133 other operations unanswered. All but 207 had no attempt at all.
They had waited their 10 s in the load generator's own queue, and so had no hint. Once sent, 99% of the promotes were answered in 0.6 s.

So the limit is the generator's ten loops, which stand for 40,000 machines and share the cores with 36 nodes. Two things of ours made it worse:

- **A loop that was behind with promotes sent nothing else.** Other work started up to 20 s late, and 4 s late even on a quiet host. It now
  gets 4 places in each turn of 36. That is paid for by the promotes, when the loops are full.
- **A deposed primary's check sent 14 requests, not 7.** It found the promote in the votes, and at once announced what the promoter was
  [holding back](speed.md#then-work-that-could-wait). Now it holds that too. Not announcing at all would leave the cell undecided if the promoter has died.

A quarter of the zone was played on 12 nodes, confined to five cores of a busy machine, and then to four. Each cell is unanswered
promotes and other operations, of 100,000 and 58,430.

| | five cores, alternated | four cores |
| --- | --- | --- |
| 0.2.0 | 0 and 26,820; 0 and 40,637; 0 and 1,443 | 0 and 3,658 |
| with both changes | 0 and 0; 0 and 0; **6,431** and 17,688 | **6,699** and 21,733 |

Earlier runs of 0.2.0 had 0 and 3,919 on five cores, and 9,492 and 53,709 on four. The machine's other load moved these figures more than the changes did, so they
show the cause and do not prove a cure. The [benchmark](benchmark-history.md#a-dead-zone) has the full size.

## Host names

Every node and client looked up every node's host name each 10 s, which at 2,800 nodes is 280 look-ups a second in each, less the JVM's
cache. Now only names in use are, and the rest take turns at about one a second. The price: after an address changes, the first request
from an idle client may be lost. This was found by reading, and the name server's load was not measured.
