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

## All at once

| 60,000 promotes due at one moment | last answer, s | sent again |
| --- | --- | --- |
| two syncs, full size | 5.4 | 46,448 |
| one sync, full size | 4.0 | 36,662 |
| trimmed; clients read their socket dry first, and wait 250 ms when nearly all are silent; 8 loops (*noisy*) | 2.9 | 205 |
| the same with 16 loops and 600 ms | 2.4 | 10,684 |

The floor clears in 0.46 s and ZooKeeper in 1.1 to 1.5, so this target is missed. Two things bind. With 8 loops the
generator does: a promote starts up to 2.7 s late, because one thread seals and sends about 10 datagrams for each and
opens about 8, and half of its time is the kernel's. With 16, the nodes do: placement puts most members in the dead
rack's zone, so 11 single-threaded nodes serve some 40,000 requests each, at about 25 µs in C1 code (our arithmetic from
the counters), while the floor spreads its requests over all 36. A real fleet has neither limit: 40,000 senders, and
900 nodes to a zone. Not tried: a key for each node rather than each session, which would remove the AES key schedule
and most garbage from every packet, and several loops in a node.

## The other misses

None of these has a profile of its own yet, so the reasons are our reading of the counters above.

- **Twice the floor.** The floor sends 7 requests for a promote and has no other traffic. We send 10.5 on average, as a
  primary needs two phases, and the background adds a third more; each sync also wakes two threads.
- **Writes a second.** A put is 21 requests, and 14 replies to open. At about 50 µs a request, 20,000 a second need some
  20 cores for the nodes' loops alone. This is where giving up C2 costs most.
- **A dead zone.** The generator sent 84% of the 400,000 promotes late: the same limit as all at once.
- **The gateway** became much slower when the nodes lost C2, which we noticed only on timing it again: an 8,000-byte
  put added 1.85 ms over HTTP and 2.34 over gRPC (load 40). With C2 back for Netty, Jackson, protobuf and TLS it added 1.20
  and 1.47 (load 20).

## Who drives the round

The client does. [who-drives.md](who-drives.md) compares that with a member driving.
