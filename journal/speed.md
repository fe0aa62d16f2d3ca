# Making the storm fast

All runs are on an otherwise idle 32-core VM with one disk: 36 nodes, 60,000 promotes over 10 s, 2,000 background
operations a second, and the rack cut off. Each row is one run. "Trimmed" workloads keep only the 80,000 volumes that
the events touch, so that a try takes half a minute. The VM's host had other tenants; a run in which its CPUs waited
over 30 s for the host is marked *noisy*. The current figures are in [the benchmark](../docs/benchmark.md).

## The first bottleneck was not ours

The first full storm had a p99 of seconds. We guessed the load generator, then the collector. A profile of all nodes
said otherwise: their JIT compiler threads had used 239 s of CPU and their event loops 110 s. Thirty-six JVMs met the
same cold code in the same second, and each ran the optimizing compiler (C2) over it. A real fleet does the same, with
fewer JVMs to a machine, since the storm is the first work that this code has seen.

| trimmed storm | p50, ms | p99, ms |
| --- | --- | --- |
| two syncs, stock JVM | 1,925 | 6,563 |
| one sync, stock JVM | 623 | 2,845 |
| client rehearsed (*noisy*) | 1,860 | 5,671 |
| nodes rehearsed too, with C2 | 1,122 | 5,205 |
| client rehearsed, compilers at nice 19 | 352 | 2,663 |
| client rehearsed, C2 for ciphers only | 34 | 2,546 |
| that, with nice 19 and a fifth of the compile thresholds | 11.6 | 67 |
| that, with nodes rehearsed | 7.7 | 40 |

Warming up alone was our wrong guess: with C2 it cost each node about 11 s more CPU, and the storm still ran into
branches that the rehearsal had not taken. The quick compiler (C1) alone is no answer either, as AES and GHASH then
lose their processor instructions and sealing gets 7 to 14 times slower. A compiler directive gives C2 the ciphers and
nothing else. The price is peak throughput, which we gave up for the first second of a storm. Adding the wire reader
and the sealer to C2's share showed no clear gain (all at once: p99 2.19 s against 2.33 s).

The compilers now run at nice 10. At 19, one of 132 starting nodes once stalled for long enough to fail the founding;
we suspect a starved compiler that held a lock. [scale.md](scale.md) reproduces such stalls at 19 and not at 10.

## Then, work that could wait

The profile was now flat, and per-thread counters showed why: a node's loop woke 37,000 to 84,000 times a second in
all, each time with cold caches, and spent about 50 µs of user time on a request that takes 8 in a warm loop. So the
way down was fewer requests and less competing work, not faster methods.

- **Repair.** Waits jumped 2 s into every storm, when the rack's one node was declared dead and every other node began
  to scan its table and swap seats. Repair now waits out a surge, for at most 12 s. The cost: a node that dies during a
  rack's storm is replaced that much later.
- **Decisions.** Announcing a promote's decision was 7 of its 17.5 requests on average. The votes say the same, so it
  is now held for 12 to 24 s, or rides with the next request for that cell.
- **Memory.** A 32 MiB young generation and huge pages.

| trimmed storm, with all three | p50 | p99 | p99.9 | node CPU, cores |
| --- | --- | --- | --- | --- |
| **one sync, on a second thread** | 2.5 | 6.5 | 17.6 | 12.5 |
| sync on the loop itself | 2.9 | 7.0 | 10.6 | 8.6 |
| that, with SCHED_BATCH | 2.8 | 7.1 | 18.4 | 8.3 |
| sync on the loop, each node pinned to a core | 2.5 | 6.2 | 10.5 | 7.4 |
| two syncs, on a second thread | 5.5 | 10.3 | 17.0 | 13.6 |

Syncing on the loop saves a third of the CPU but was no faster, and a slow disk would stop reads and heartbeats, so the
thread stays. It is a two-line change in `FileDisk.sync`: hand the work to the loop's executor. Pinning gained too little
to become a launcher's business.

The first surge rule was 300 requests a second at a node. On 132 nodes, those outside the zone saw fewer, began
repair, and the full storm's p99 was 2,226 ms, while the slower protocol's extra requests happened to trip the rule
(133 ms). The rule now scales with the cluster. Our first try at that compared against a constant that had changed its
meaning, and so switched the rule off: p99 122 and 225 ms (*noisy*), which at least shows what the rule is worth.

## What the compilers' split cost elsewhere

The gateway became much slower when the nodes lost C2, which we noticed only on timing it again: an 8,000-byte
put added 1.85 ms over HTTP and 2.34 over gRPC (load 40). With C2 back for Netty, Jackson, protobuf and TLS it added 1.20
and 1.47 (load 20).

## Stalls that hit all members at once

A quorum hides one member's pause, but not one that all of them take together. On 132 nodes the p99 of each half second
was about 13 ms, except for 32 and 37 ms two seconds into the storm. We logged each task that took over 3 ms, and each class
that was loaded. At that moment every node heard the rack's verdict, and ran the code for it for the first time: the event
log's line alone took 16 ms on average where it was slow at all, while classes were loaded and lambdas linked. The rehearsal had played
failovers, and never a failure.

So a node now starts with a **drill**: twelve whole nodes in memory and in make-believe time lose a rack and then a node.
It takes 0.6 s. A class-data archive might do the same and shorten the start too, but must be built on each machine for
each JDK, and by a training run that is this very drill.

The classes that 36 nodes load during a storm fell from about 1,000 to 75. On 132 nodes the full storm's p99 went from 24.4 to 16.4 ms (one run each, on different hosts, with the next two changes
as well; a *noisy* run between them had 48). One half second still reaches 50 ms, when the first pass over the table starts.

| storm with no traffic before it, p99 in ms | full size | trimmed |
| --- | --- | --- |
| before the drill (another host) | | 17.3 |
| the drill | 10.1 | 12.3 |
| **and twice the rehearsal, with queued compilations kept** | 7.4 | 9.5 |
| that, with the generator on the nodes' compiler split | | 13.2 |
| that, with the generator's compilers at nice 10 and no speculation | | 11.0 |

The JVM drops a queued compilation whose method has not run for 50 ms, so the end of the rehearsal had been thrown away. The
generator kept its queue too in the bold row; that flag was not adopted for it, as clients run in their owners' JVMs. The
first half second is still the worst, at about 25 ms.

**Collections.** The JDK's GCM alone makes 5 KB of garbage for a request, and a young collection took 2.6
to 3.4 ms at the median. Promoting survivors at once made that 1.9 ms. We had suspected the generator's collector, but its
pauses were all under 1 ms on a quiet host.

## The floor of the wait is the disk

In a steady half second of the storm, reads have a median of 0.6 to 1.0 ms and promotes 2.3 to 3.2. The 36 nodes make 22,000
syncs a second, near the 27,000 to 33,000 that the one disk can do. Hosts differ more than our changes do: much the same code had
a p99 of 4.7 ms on one and 7.8 on another (*noisy*). So each group below shared a host.

| trimmed storm | p50 | p99 | p99.9 |
| --- | --- | --- | --- |
| as it was | 2.4 | 5.5 | 15.8 |
| loops spin for 0.2 ms before they sleep | 2.1 | 4.8 | 12.7 |
| C2 for the request path | 2.4 | 4.9 | 10.9 |
| sync on the loop | 3.4 | 7.4 | 9.5 |
| *another host, two runs each:* as it was | 3.2, 3.2 | 8.3, 7.6 | 18.7, 15.1 |
| a rest after each slow sync, to shorten the disk's queue | 4.2, 3.4 | 11.2, 7.7 | 18.4, 21.3 |
| **nodes under `SCHED_BATCH`** | 2.4, 2.8 | 6.1, 7.5 | 9.0, 12.3 |

Spinning would burn the cores of a machine with many nodes. The rest was a prediction from queueing theory that the disk did
not honour: it merged fewer flushes. `SCHED_BATCH` stops a woken thread from taking its waker's core. It is how the peers run
best too, and `replay` now uses it; we did not measure it on separate machines, so `up` does not.

## Under load, the loops waited for a core

At 20,000 puts a second the machine looked a quarter idle, yet the generator ran a second late. Scheduler statistics
explained it: in 5 s the nodes' loops were runnable but not running for 83 s. Each packet woke a thread. A loop that hears over
8,000 packets a second now **naps** for 1 ms between turns, as a network card moderates its interrupts. A rack's storm stays
under that rate.

| 20,000 puts a second, trimmed | p99 of each run, ms | nodes' loops: user + kernel s | waiting for a core, s |
| --- | --- | --- | --- |
| as it was | 605, 1,065 | 54 + 23 | 83 |
| `SCHED_BATCH`; with the generator on 10 cores of its own | 931; 896 | 58 + 23 | 75; 73 |
| naps of 0.4 ms, with 128 cached ciphers | 748 (*noisy*), 158 (6 MiB young) | 56 + 21 | |
| **naps of 1 ms** | 278, 109, 213 | 55 + 19 | 31 |
| C2 for the request path | 574 | 52 + 28 | |
| both | 46, 79, 164 | 47 + 20 | 11 to 21 |
| both, naps of 2 ms and 8 loops in the generator | 96 | 42 + 18 | 9 |

Runs in a row differ in small ways (cached ciphers, pinning, hosts). With naps, a dead zone's last failover waited 292 and 410 ms,
and without them 1,732.

**C2, again.** With speculation off (`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`), little inlining
(`-XX:FreqInlineSize=70 -XX:MaxInlineLevel=5 -XX:InlineSmallCode=800`) and only the request path's packages, it no longer
wrecks a storm, and saves a fifth of the nodes' user time. We had expected half. It also doubles the compiling at start, from
2.5 to 5 s a node, and made the cold storm worse (27 against 17 ms; the generator also ran without speculation there). A rebooted zone is short of exactly that CPU, so it stays out.
A cipher for each of 128 sessions changed nothing that we could measure. The directives, and patches for the other trials (against
`aee7104`), are in [experiments/speed](../experiments/speed).

## The attaches double the datagrams

With attaches the storm's p99 was 16 to 21 ms, where 0.1.0 had once shown 9.6 on another host. We suspected a regression, and let
both take turns on one host at full size. All runs were *noisy*. The unprofiled ones were verified.

| during the 10 s | p50 | p99 | reads' p50 | datagrams | nodes' loops, CPU s | loops waiting for a core, s |
| --- | --- | --- | --- | --- | --- | --- |
| 0.1.0, with attaches | 8.2, 4.7 | 44, 18 | 2.3, 1.1 | 3.1 million | 122, 130 | 78, 64 |
| **0.2.0, with attaches** | 5.8, 5.9 | 19, 15 | 2.4, 2.4 | 3.1 million | 118, 116 | 21, 24 |
| that, profiled | 6.4 | 20 | 2.5 | 3.1 million | 121 | 26 |
| no attaches, profiled | 3.6 | 15 | 1.1 | 1.4 million | 92 | 24 |

So the tail did not regress, though 0.1.0's quieter run had the better median. The last row's p99 is raised by its final half second,
when the profiler was stopped; its others had 6 to 11 ms. The two profiles have the same shape, with no new hot spot: sending 12%, sleeping
and waking 13%, setting up the cipher 9%, the log 10%, receiving 7%. There is just twice as much of it, for a disk that made no more
writes than without attaches. Reads, which need no sync, took twice as long too, so we suspect the naps, but did not try without them.

## All at once

| 60,000 promotes due at one moment | last answer, s | sent again |
| --- | --- | --- |
| two syncs, full size | 5.4 | 46,448 |
| one sync, full size | 4.0 | 36,662 |
| trimmed; clients read their socket dry first, and wait 250 ms when nearly all are silent; 8 loops (*noisy*) | 2.9 | 205 |
| the same with 16 loops and 600 ms | 2.4 | 10,684 |
| 10 loops and 250 ms, on a quiet host | 1.9 | 2,083 |
| 16 loops and C2 for the request path | 1.5 | 4,696 |
| **naps, 10 loops** | 1.8 | 4,530 |
| naps, 14 loops, `SCHED_BATCH` | 1.8 | 9,564 |
| 14 loops on 14 cores of their own | 6.2 | 18,327 |

In the last row the generator outran the nodes, whose sockets overflowed.

## Why all at once and the write rate stay missed

Both are bound by the number of datagrams. A promote is about 10 requests and a put 21, no two servers share a packet, and
this machine must send, receive, seal and open every one at both ends. The peers take one request each, in batches, on a few
connections. CPU samples, taken by async-profiler every 2 ms with kernel stacks:

| % of the loops' time | nodes, all at once | nodes, dead zone | generator, all at once |
| --- | --- | --- | --- |
| the kernel's send, which on loopback also delivers and wakes | 15 | 17 | 38 |
| the kernel's receive | 5 | 5 | 7 |
| the JDK's side of both | 7 | 6 | 4 |
| sleeping and waking | 10 | 3 | 2 |
| setting up AES-GCM for a packet | 12 | 13 | 14 |
| sealing and opening | 4 | at least 2 | 5 |
| writing the log | 7 | at least 3 | |
| all else, no class above 4 | 40 | about 50 | 30 |

A request costs a node about 35 µs and the generator 15, so a put takes about 1.1 ms of CPU in all. 50,000 a second would need 55
cores, and clearing 60,000 promotes in 0.65 s some 45. Were Tidepool's own code free, the kernel and the cipher would still
take over half of that. A fleet does not have this limit, as its 40,000 servers and 2,800 nodes bring their own cores.

Ways to send less that we rejected on paper: not announcing a put's decision saves a third of its requests, but costs the
volume's next failover a round trip. One key for each node would halve the cipher's set-up, but every client would have to
upgrade with the nodes.

## 0.3.0 against 0.2.0

0.3.0's changes were for thousands of nodes, so we expected none in the storm on 36. Four full-size rounds (series E of the
[benchmark](benchmark-history.md#the-storm)) then gave it a p99 of 16 and 19 ms twice, which looked like a regression. But the host's wait had
been summed over a whole turn, most of which is creation, so it could not say whether the storm itself had been disturbed.

Six more rounds, on another machine, counted it for the storm's 10 s. The same two seeds gave 6.0 and 6.5. In all twelve runs, of either
version, the p99 was at most 6.5 where the cores waited under 5 s, and at least 8.1 where they waited longer. So noise is the likely
cause of the first two, though nothing shows it for those runs.

These earlier runs were replaced by that comparison. Series D was of `f2e43b0`, just before 0.2.0, on seeds 8401 to 8403. A \* marks a noisy run.

| series D | p50 | p99 | p99.9 | longest | creation, s |
| --- | --- | --- | --- | --- | --- |
| **Tidepool** | 2.5, 2.6, 3.0 | **6.0\*, 6.6, 8.1\*** | 9.6, 18, 13 | 16, 37, 35 | 30, 26, 25 |
| the floor | 1.6, 1.5, 1.3 | 2.8\*, 3.0, 2.5\* | 3.5, 4.1, 3.7 | 12, 7.9, 9.8 | |

The dead zone, in the benchmark's series B and C:

| series, seed | cores waited, s | promotes' p50 | p99 | longest | promotes unanswered | other operations unanswered |
| --- | --- | --- | --- | --- | --- | --- |
| B, 8202 | 314, over three cases | 37 | 6,962 | 7,837 | 0 | 98,206 |
| B, 8210 | 108, over two | 24 | 318 | 381 | 0 | 530 |
| C, 8301 | 160 | 734 | infinite | infinite | **7,323** | 182,803 |
| C, 8302 | 17 | 19 | 572 | 697 | 0 | 355 |
| C, 8303 | 38 | 48 | 844 | 901 | 0 | 47 |

In series C they all ended `failed`, so had no effect. With seed 8301 none had been given an overload hint. With the other
two, all were checks that had been given one, and reads and writes waited up to 9 s. The floor's longest in series B was 19 and 14.

## Who drives the round

The client does. [who-drives.md](who-drives.md) compares that with a member driving.
