# Wipes in a row

## The problem

Twelve nodes of 5,000 seats and their clients share four cores, and serve 2,000 operations a second. Every 2 s a node is killed, emptied and started.
Each must [refill](refill.md) within 6 s of its death, when the fourth member of some of its cells dies. The first two took 8 s, and most of the rest never finished. Our run left 2,343 volumes unanswered, and earlier ones up to 4,751.

Everything here was measured on a shared virtual machine with a load of 50 to 100, whose speed varied about twofold. Each figure is one run.

## Where the CPU went

These are the 8 core-seconds between two wipes, from each thread's `schedstat`.

| who | seconds |
| --- | --- |
| Nodes that had just started | 2.8: loops 1.1, compilers 0.9, main threads and gateways 0.6, collectors and syncs 0.2 |
| The other nodes | 2.9: loops 1.6, syncs 0.7, compilers 0.6 |
| The clients | 1.7, of which their optimizing compiler took 1.1 |
| The launcher, the kernel and the rest | 0.5. No warm-up ran |

Moving 1.2 MB over loopback should take about 10 ms. In a profile the refill took 0.37 s of the wiped node's loop, and 0.2 s of all its partners'. That is 50 times the roofline, but only 7% of the machine.
**The trouble was its share.** Linux divides cores among the threads that want one, some twenty did, and so that loop ran for 22% of the time that it could have. Once a node was late, its cells lacked two members.
Repair then swapped them at full speed, at 30 times the cost of a refilled seat, which made the next node later.

## The decision

A process cannot raise its own priority, nor take back one that it has lowered. So the others must want less. [The manual](../docs/disks.md#on-a-busy-machine) has the rules.
They change only when work is done, and no rule of counting, so the model is as it was.

| on three cores, with the quicker start and the cheaper refill | seconds from each kill until 4,500 seats are back | clients' p50, ms | refused, of 40,000 |
| --- | --- | ---: | ---: |
| No right of way | 3.8, 3.9, 6.8, 4.0, never, 6.3, 5.6, over 6 | 73 | 16,434 |
| Repair waits | 3.1, 3.4, 3.6, 3.3, 2.5, 2.0, 1.5, 1.7 | 20 | 0 |
| And from the second failure, ordinary requests are batched without their callers being told | 3.9, 3.0, 1.8, 1.8, 1.2, 1.3, 1.4, 1.6 | 115 | 910 |
| **And callers are told while refills overlap** | 3.6, 2.9, 3.3, 2.6, 1.3, 1.9, 1.6, 1.3 | 183 | 3,763 |
| Repair waits; requests are batched, and callers told, only while refills overlap | 5.2, 4.4, 3.3, 2.8, 4.6, 3.0, 2.4, 5.5 | 95 | 8,641 of 54,000 |
| The same, and also when one has taken 1.5 s amid other failures | 3.4, 6.8, 5.8, 3.0, 2.9, 3.6, 4.4, 3.2, and 67 cells were lost | 245 | 22,584 of 58,000 |

Holding repair is most of the gain, and making clients wait is dear. So we built the last two rows, which spare them longer. Both cut it close or lost cells, and refused more in the end.
The machine may have been slower then, but a lost cell outweighs a slow answer, so they are only [a patch](../experiments/repair/clients-wait-later.patch).

Telling the callers shows no gain here. It stays as a last resort, on the evidence of two runs on four cores before the quicker start. With batches alone, 4,500 seats took 5.1 to 8.2 s or never came, and 468 cells were lost.
With the callers told throughout, they took 4.1 to 5.9 s under a profiler, and 87% of the operations were refused.

These were not timed apart. Together they cut the refill's part of the wiped node's loop from 0.47 to 0.30 s, in two profiles.

- The census judged a cell three to five times for each fill. While repair waits, it leaves them to one later pass.
- Each request sorted and sifted all of a partner's claims, and each answer's fills were decoded and merged again.
- A reply may have 64 KB, and not 16, which held two full volumes. A request claims only twice what the last reply had room for.
- A partner is passed over once later requests to others have been answered, and not only after 0.75 s.
- A round that is stuck surveys again, and does not first wait 2 s for the dead.
- A first pull of the roster that got no answer had once cost 4.5 s. It now goes to the next seed at once.

[The quicker start](quick-start.md) came in at the same time. It cut the time until a node listens from about 2.3 s to 0.9.

## The result

On four cores, with every volume read back. No cell was lost and no answer was wrong in any of these runs.

| seconds between wipes; their number | design | the slowest node has 4,500 seats after, s | operations refused |
| --- | --- | --- | --- |
| 2.6 and then 2; 14 each, rack by rack, with no folder left | today's | 3.6, 2.6 | 4.6%, 0.1% |
| 2; 8, in two runs | batching from the first wipe | 4.2, 2.3 | 15%, 0.1% |
| 2; 8, with 7 KB of keys in each volume | likewise | 4.4 | 47% |
| 3.3, 4.5 and then 1.3; 10 each, in random order | likewise | 3.2, 1.7, 1.6 | 0.6%, 0.01%, 0 |

## What failed, and wrong guesses

- **Slowing swaps down** to one group in 16 s. One group of 64 slipped through, and 15 cells that were then half way were never refilled. A swap ends the fills, so we blame it, though we did not trace them. Now none starts.
- **Batching from the first wipe.** With 100 operations a second, one wipe raised their p99 from 7 to 160 ms, and that of promotes from 9 to 45. A node's own refill work can pass for a lack of cores.
- **That batches would halve the survivors' CPU.** They took their loops and syncs from 2.3 s to 1.9, as each packet still woke a loop. Naps of 8 ms gave 1.5.
- **`status` called a cell lost** that answered. A member that has missed four fills asks the others, but took their refilled seats for void. `RefillTest` scripts that, and it is fixed. The real case was not traced.

## Limits

- On two cores, which cannot carry the clients' load, a start alone takes 3 to 7 s. Each of three designs left over 1,000 seats of a node unfilled. Nothing makes way for a node that does not yet listen.
- Two large nodes that refill at once on busy machines hold clients back for as long as that takes. Only nodes of 5,000 seats were run.

## Details as of 0.7.0

A node that is short of CPU puts refills first, both its own and its partners'.

| when | what waits |
| --- | --- |
| During a refill, and for 2 s after | All repair and drains, unless a member has been down for 4 s, or up to 14 s if answers are slow |
| A second node has failed within 6 s | Ordinary requests are served every 0.1 s. A promote waits up to 8 ms longer at each step, except in a wave. A node that has just started puts off HTTP and gRPC, for at most 10 s |
| Two refills overlap | Clients hold most ordinary requests back, and after 3 s refuse them as `OVERLOADED` |

Where answers are slow, refills, rejoining, heartbeats and gossip wait longer for them, by up to 10 s.
