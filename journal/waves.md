# Measuring the storm in waves

Our headline was a p99 of 6 ms, for promotes spread evenly over 10 s. A fleet shares its timeouts, so they come in waves,
and there 0.3.0 took 600 to 800 ms. `waves` is now the headline. [The benchmark](../docs/benchmark.md) has the current
figures, which miss every target. This page has what was tried on the load generator, the compilers and the start.

## The load generator

We guessed that its own bookkeeping mattered. A profile gave the player and its look-ups 3 to 4% of the loops' time, so they stayed.
The kernel had 40%. Two other costs were the generator's alone:

- **Recompiling.** In a burst of 15,000 promotes on 9 nodes, C2 took 473 µs a promote and the loops 313. Without speculation they
  took 55 and 194 (one run each, on a busy machine).
- **AES key schedules**, 10% of the loops' time, because thousands of sessions took turns with one cipher. A small table of ciphers
  took them out of the profile. A node pays the same 10% and keeps it, as nearly every request is from another session.

**Neither showed at full size.** A client's CPU for a promote is 228 to 285 µs, against 257 to 263 for 0.3.0. Credentials and
more loops came in between, and we did not separate them. On a quiet 32-core host, with trimmed waves packed into 3 s:

| generator and nodes, two runs each | p50, ms | p99, ms |
| --- | --- | --- |
| 10 loops, speculating | 124, 128 | 510, 555 |
| 10 loops | 109, 115 | 576, 539 |
| **16 loops** | 95, 97 | 580, 774 |
| 24 loops | 77, 103 | 636, 570 |
| 16 loops, the parallel collector and huge pages | 94, 89 | 605, 632 |
| 16 loops, and C2 for the nodes' request path | 89, 73 | 606, 583 |

Only the median moves. The largest wave needs some 24,000 times 0.75 ms of CPU, which is 0.56 s on 32 cores however it is shared
out. On a noisy host 16 loops had 1,141 and 1,709 ms where 10 had 2,084 and 3,028, and most of the wait was in the generator's queue.
There the threads' CPU in the largest wave was about 45% nodes' loops, 25% generator, 12% reply threads, 12% the nodes' C1 and 5% syncs.

## The nodes' compilers

Seven nodes with different flags served one burst side by side, before replies had a thread of their own.

| flags | the loop's µs for a promote | CPU before the burst, s |
| --- | --- | --- |
| as shipped, rehearsing 320 volumes; 96 volumes | 56; 55 | 12.5; 10.1 |
| no speculation | 54 | 11.5 |
| that, with C2 for the request path and little inlining | 49 | 12.9 |
| that, with C2 for everything | 48 | 16.6 |
| C2 for everything, full inlining, 1,280 volumes | 45 | 38.0 |

The first three nodes also served HTTP, which costs over a second. C2 saves an eighth of the loop's time, did not move the p99, and
costs CPU that a rebooted zone lacks. It stays off. Young generations of 4 and 128 MiB made the collector dearer, and the loop no cheaper.

## The even storm got slower

The final runs gave it a p99 of 41 ms, on a noisy host. So we played the first 6 s of a trimmed storm on a quiet one, in turns with 0.3.0.

| two runs each, ms | p99 | p50 in the first 2 s | p50 in the next second | p50 after that |
| --- | --- | --- | --- | --- |
| 0.3.0 | 7.3, 7.2 | 2.2 to 3.1 | 2.4 to 3.5 | 2.0 to 2.5 |
| `fd81a16` | 30, 34 | 2.0 to 2.5 | 9.5 to 16 | 5.0 to 8.0 |

The step comes when the rack's node is declared dead. 0.3.0 then held repair back until the storm had passed, and now
[repair runs at once](cheap-repair.md). We infer that this is the cause, but made no run with repair paused.

## The start

Of 8.2 s of CPU on a busy machine, the bare node took 1.9, the gateway 1.3, and the warm-up with its compiling 5. The rehearsal is now
half as long and runs beside the drill. That took about 0.8 s off the wait. The CPU is unchanged from 0.3.0, as the node has grown.
A class-data archive saved 0.5 to 1.3 s of CPU. It must be made for each JDK by a training run, and would not have reached
3 s, so it was not built.

A client's rehearsal ran seven real members in its user's JVM. It now talks to stubs. It keeps the loopback sockets, as they and the
cipher are half of the code that must be warm.

## Idle

A node with 400,000 replicas used 2.1% of a core on a busy machine, against a target of 1%. An empty one used no less: its loop wakes
45 to 50 times a second, and about half of its 23 datagrams are ticks to witnesses. The JVM's own five wake-ups a second are now off, and an empty node on a calmer machine then used 1.6%.
Ticking less while no vote is cast would help, but needs the model check first.

## Repair gives way to failovers

The gauge of late timers does not see what repair costs a failover. So the pacer now also slows the cells that lack one member by the square of the node's rate of failover
requests, over a threshold. Trimmed storms of 42,000 promotes in 7 s were played in turns with the commit before, on a new seed for each row.

| threshold, requests a second | p99 before, ms | p99 after, ms | p50 before and after, ms | 5,000 seats whole in 4 s during a simulated storm |
| --- | --- | --- | --- | --- |
| 100 | 130 (noisy host), 29, 44 | 15, 10, 11 | 5.2 to 26; 2.6 to 4.7 | no: 256 swaps by then |
| **500** | 32, 32, 31 | 26, 21, 20 | 4.6 to 5.4; 2.5 to 3.3 | yes |

That confirms the cause. The lower threshold nearly restores 0.3.0's tail, but it is waiting out the storm again, so 500 was kept. Only a cheaper swap can give both.
