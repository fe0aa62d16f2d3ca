# What a client compiles in a wave

## The problem

In the largest wave of `waves`, the load generator's compilers took 74 µs for a promote, a tenth of the machine. Its log of compilations showed why. That wave meets the first wave's attaches, and those meet repair's swaps, doubting members and long queues.
The rehearsal had none of them. Compiled code is thrown away when it first reaches a class or a lambda that has never run, even with speculation off.

## What changed

The stubs now cause such trouble (`Trouble`) from the first volumes on, and three lambdas that only a wave reached became loops. A client's rehearsal takes the same CPU as before, and 14 s in place of 11 on three busy cores.

Code that runs once for a promote still did not reach the optimizing compiler in 2,560 volumes. That does not matter to a server, whose few promotes compile nothing. But a replay's 40,000 servers share one JVM, so it now rehearses one volume for every four promotes, up to 15,000.
**That changes the benchmark's warm-up.** It talks only to stubs, so the nodes get nothing from it. The peers' warm-up of 200,000 promotes is as it was.

These are single runs of `waves --full --seed 9601`, each on another 32-core host. Other changes came between the rows, so only the first three columns show these changes' own gain.

| in the largest wave | compiling, µs for a promote | optimized methods thrown away | classes loaded | the promotes' p99, ms |
| --- | --- | --- | --- | --- |
| the old rehearsal | 74, 90; 28 once repair avoided crests | 8, 9; not logged | 15, 12; not logged | 660, 786; 488 |
| with trouble | 58 | 0 | 1 | 505 |
| and about 15,000 volumes | 8, 9 | 0, 0 | 2, 2 | 334, and 438 on a noisy host |

About 20 small methods are still optimized in that wave, mostly those that decide whether to repeat a request. Rehearsing them would mean waiting 40 ms, thousands of times.

## What is left in the client

A promote sends six datagrams and receives six. This profile is async-profiler's, of the loops in waves of 2,500 on three cores, where a promote took 124 µs.

| part | share, % |
| --- | ---: |
| sending, which on loopback includes the delivery | 32 |
| sleeping and waking | 11 |
| receiving | 7 |
| the cipher, and random ids from the kernel | 9 |
| all Java, the load generator's too | 41 |

So the floor at 12 datagrams is about 60 µs with no sleep, and we are at twice that. **We built no flat path.** The largest Java item is the heap of timers at 3%, and the Java part is about an eighth of a promote's CPU on the whole machine.
Sending several datagrams in one pass through the kernel would cut the first row. It would help only the load generator, whose servers share sockets, so it was not tried.
