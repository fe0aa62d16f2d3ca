# A quicker start

## The problem

After a zone's power cut, with three nodes on each core, every cell with five members should commit within 10 s. On 15 nodes that took [10.3 to 13.6 s](failovers-first.md#a-power-cut-with-three-nodes-to-a-core).
On [slow virtual machines](fleet-waves.md#the-power-cut-that-did-not-end), `up` took a median of 47 s, and the loops then ran interpreted code.

The small case had hidden three costs, since it has a small roster, no HTTP and no TLS. Profiles of a full roster, and of those machines, showed:

| cost | its share |
| --- | --- |
| Loading classes, and making those of lambdas and joined strings | A fifth of a node's CPU until it served HTTP |
| Interpreting | The loop took 3.9 s for work that takes it 1.2 s when the compiler keeps up |
| Netty's first TLS context | Half of the main thread on a slow machine. It tests the JDK with an RSA key, which loads BouncyCastle's providers and derives a key store's passwords |
| The roster | 0.5 s. A start decoded 40,000 servers to find the removed ones, and compiled six patterns for each node's standings |
| The index of names | About an eighth of the loop. It sends a look-up to each catalog shard, which we reckon at 2,900 for 5,000 seats |

We had suspected the log's replay, placement tables and the keys of peers. The first two took 0.2 and 0.07 s, and keys did not show.

## Method

Fifteen nodes with 5,000 seats each were killed, lost their marks, and started three to a core. Their roster had 40,000 servers and 2,800 nodes, of which the rest never ran.
So the nodes took themselves for cut off, and these runs time only the start. `experiments/repair/reboot.py` times the recovery, with a small roster.
The machine had 32 cores and a load of 60 to 110. Its speed varied by a third, so compare only within a table.

## The result

Three runs of each, in turns. Times are in seconds from the start, for the slowest node of each run. CPU is the median node's. "After" lacks the change to the index of names.

| | before | after |
| --- | --- | --- |
| with `up`: a node listens | 10.2, 10.7, 10.5 | 7.3, 7.0, 7.1 |
| its CPU by then | 2.8, 2.6, 2.7 | 1.7, 1.8, 1.6 |
| `up` returns | 17.1, 16.5, 16.6 | 10.3, 11.0, 10.1 |
| with `node` and TLS: it listens | 10.8, 10.8, 8.6 | 6.9, 6.0, 5.8 |
| it serves HTTP | 46.0, 37.4, 41.5 | 13.8, 14.1, 14.3 |
| its CPU by then | 9.9, 8.8, 9.5 | 4.2, 4.0, 3.6 |
| `reboot.py`: the first grant | 10.7, 8.8, 9.0 | 5.4, 6.7, 6.4 |
| every promote is granted within 1 s from | 17.9, 11.3, 14.4 | **10.3**, 9.3, 9.4 |
| an agent alone on a core has its socket | 2.4, 1.8, 1.6 | 1.2, 1.0, 1.1 |

**The target was met in two runs of three**, and with no HTTP and a small roster. Three runs of `b8aa6c7`, which has later changes to repair, gave 10.0, 9.7 and 9.3 s, and one on Java 25 gave 11.2.
With the full roster a node's disk check ended after up to 11 s.

A warm node's first wave is as before. In `OneHotNode.java`, with no archive, its promotes' p99 was 14.0, 9.9 and 11.3 ms before, and 9.2, 11.8 and 12.7 after.

## The archive of classes

By itself, in one run, it cut a node's CPU until it listens from 2.3 to 1.5 s, and until it serves HTTP from 5.7 to 3.2. It fits only one Java and one jar, so a release cannot ship it.

| who makes it | verdict |
| --- | --- |
| A node as it exits, or Java's `AutoCreateSharedArchive` | A power cut is no exit, and Java 17 lacks the flag |
| A running node | Not tried. It stops the node while it writes |
| The first start, before the node | An upgrade would keep each node down 10 s longer |
| **A second process, in the background at the first start** | It takes 8 to 11 s of CPU, and writes 41 MB |

`ClassTraining` starts one node twice, with TLS, then an agent, and plays the drill. It founds no cluster, whose timeouts a process of low priority would miss.
A real restart then finds all but a few hundred of its 5,700 classes there. Java 17 leaves out picocli's, which are of an old format.

We first trusted Java's own checksum, `-XX:+VerifySharedSpaces`. It found zeroed blocks, but **Java 17 crashed on an archive that was cut short**. So the launcher keeps a checksum itself, and makes a bad archive again.
The mapped file adds about 15 MiB to an agent's resident memory.

## The compiler

We expected the normal priority to win. It lost until the node listens, since the compiler then works on code that never runs again. The low priority lost afterwards.
The first two columns are the CPU seconds of a node, and means of five runs in which each variant had each core once. The last is one run of `reboot.py`. All have the archive.

| the compiler's nice value | until it listens | until it serves HTTP | every promote within 1 s from |
| --- | --- | --- | --- |
| 0 | 2.05 | 3.96 | 10.9 |
| **4** | 1.63 | 3.05 | 10.5 |
| 10, as before | 1.52 | 2.96 | 15.2 |

Only root may raise a priority, so it cannot begin low. It begins at 4, and the warm-up's end lowers it to 10, which leaves a warm node as it was.

| also tried | result |
| --- | --- |
| The usual compile thresholds | 1.5 s until it listens against 1.9, in one run at nice 0. Not kept, for the next row's reason |
| Early thresholds for Tidepool's own classes alone | The first wave compiled for 5.2, 5.3 and 4.3 µs a request, against 2.5, 1.9 and 2.9. Its p99 was worse in all three runs |
| Late thresholds for 19 packages that only a start uses | 1.97 s against 2.05, which is noise |
| Only the quick compiler | 1.4 s against 1.9, likewise. Not kept: HTTP and gRPC would never get the optimizing one |
| Dropping queued compilations after 50 ms, or 1 s | 1.78 and 1.56 s against 1.61 |
| No huge pages; no checks of bytecode | 1.64 and 1.53 s against 1.61 |

Joining strings with no method handles, and the changes to the roster and to TLS, were not timed by themselves.

## A second try: 0.8 s until the first vote

**The target was missed.** A node votes after 0.86 s of CPU on a machine with a load of about 40, and after 1.2 to 1.5 s at about 100, where its log was also longer. With default options it is no quicker than 0.6.0:
side by side they listened after 1.34 and 1.31 s. The gateway already came after the vote.

Three of seven nodes, with 5,000 seats and a roster of 40,000 servers, were rebooted together on one core. Each ran one variant, and the variants changed places for three or six runs.
Runs in turns had varied by 15%, which hid every gain. Figures are means.

| a profile until the vote | share |
| --- | ---: |
| The quick compiler | 30% |
| picocli | about 15% |
| The rest of the main thread: the JVM, the log, the cluster file and native libraries | about 20% |
| The loop: replaying the log, the roster, building the node, and the first requests | 30% |

| change | CPU seconds that it saves | kept |
| --- | --- | --- |
| With `--tls-cert`, read the key after the vote | 0.45 of 1.81 | yes |
| Read only the grants of rows, where a node that had rebooted three times decoded every state | 0.03 in the profile, and nothing that the totals show | yes, as it grows with the seats |
| Spare picocli its converters and its mixin | 0.015 until it listens, and nothing until it votes | no |
| A layout for the log in place of a pattern | 0.01, likewise | no |
| A static archive of classes | 0.06 of 1.40 | no, as it is a second step to make |
| The usual compile thresholds; the compiler at nice 8 | 0.05 each, of 1.50 | no, for [the reasons above](#the-compiler) |
| No relocation of the archive; no checks of bytecode; no profiling in compiled code | under 0.02 each | no |
| Never compile 17 groups of classes that a start uses; compile nothing | They cost 0.10 and 0.08 more | no |

We expected the two libraries to give 0.06 s. Probably what they spend on the JDK's own code falls to its next user. Doing without picocli was not tried, since `node` would need a second parser.

What does help is to start fewer JVMs. With the same seats on each machine, [one large node](rejoining.md#the-result) had its zone whole in 8.4 s, and three small ones in 21.7 s.
A machine spent 1.3 s of CPU until it listened, and not 3.6. An earlier pair of runs gave 7.7 and 27.2 s. Failovers and the replacing of a dead node were not compared.

## A third try: nothing before catching up

With a disk wiped every 2 s, a start took 1 to 4 s of the 6 s in which a node must have its seats back.

**A node now votes after 0.62 to 0.71 s of CPU on an empty disk, and 0.79 to 0.97 s after a reboot.** So with a full roster, a reboot still misses 0.8 s on a crowded machine.
Side by side at a load of about 105, it fell from 1.11 to 0.71 s, and from 1.48 to 0.97. The lower figures are from a load of 85, with a shorter log.
The method is that of the second try, on Java 17, with two or three variants to a core. We first ran them in turns again, and again saw little but noise.

### The order of a start

- A node with no data folder took itself for new, and warmed up for seconds before it listened. Only the cluster can tell. So it asks the seeds, and warms up first only while none has a roster.
  An option for founders would have left the nodes of `init` cold.
- The gateway waited for the disk check, which an empty disk passes at once. Its 0.8 s of CPU then fell beside the refill. It now waits for the roster and the refill too, for at most 10 s.
- `up` copied the whole roster for the token in its link, even off loopback, where the link has none. This change was not timed.

### What each change saves

Figures are CPU seconds after a reboot, and means of three or six runs. Each row is a comparison of its own.

| change | until it votes | until it has rejoined | kept |
| --- | --- | --- | --- |
| A static archive, which also holds picocli | 0.06 of 1.38 | nothing | yes |
| No Netty to read an address, no security providers to read the cluster file, no pattern for the log, no mixin | 0.02 of 1.32 | 0.05 of 2.50 | yes |
| All of Tidepool's classes in the archive | 0.01 of 1.43 | 0.02 of 2.53 | yes, for the next row |
| Linking at build time | 0.04 of 0.83, and 0.19 of 1.15 | 0.16 of 1.56; for a refill, 0.26 of 2.11 | yes |
| Only the quick compiler, which then gets both threads | nothing | 0.08 of 1.79; for a refill, 0.21 of 2.54 | yes |
| One thread for it, at the usual thresholds | 0.06 of 0.74 | 0.06 of 1.40 | yes |
| A checkout's launcher keeps the digest of the sources (timed alone) | 0.04 | | yes |
| With one thread, the usual thresholds | 0.02 of 0.72 | 0.05 of 1.36 | no: the first wave compiles three times as much |
| Late thresholds, or no inlining, for code that only a start uses; earlier compiling of loops; no huge pages | under 0.02 | nothing, or worse | no |
| No checks of bytecode | 0.02 of 0.90 | 0.01 | no |

The compiler's queue is never empty during a start. So it takes the share of the core that its threads and priority give it, and thresholds hardly matter.
The second try had misspelt the property that spares picocli its converters. Spelt right, it compiles so many patterns that it gains nothing.

### Linking at build time

Until it had rejoined, a node loaded 4,400 classes. The archive had 4,035. Of the rest, 176 were picocli's, 88 were forms of method handles, and 83 were lambdas.
We had thought an archived lambda free. It is still linked through method handles, and half of the code that was compiled before the vote was that machinery.

The module `prelink` writes a class into the jar for each of Tidepool's 3,850 lambdas, and spells out `equals` and `hashCode` of records.
Under the earlier flags the first saved 0.09 s until the vote, and the second 0.06. A warm node is no quicker for it.

ProGuard 7.7 refuses to do this for classes newer than Java 11. R8 was not tried, as it comes from Google's own repository.
**The cost is that unit tests run other classes than the jar holds.** `PrelinkTest` compares both forms of each shape, and every test through the launcher runs the jar.
Once, 609 unit tests passed on rewritten classes, and all 5,307 classes of the jar were verified and initialized on Java 17 and 25. `-Dexec.skip` builds without it.

### Only the quick compiler

We had kept the optimizing compiler for HTTP, without measuring that. Its mere presence has each hot method compiled twice, and profiled in between.
We found no flag that sends only Tidepool's code straight to its final form.

Two nodes, each on a core and neither warmed up, served 500 reads a second over TLS at the same time. This is one run.

| | both compilers | the quick one |
| --- | --- | --- |
| p50 and p99 of the first 10 s | 315 and 1,555 ms | 3 and 625 ms |
| compiling in the first 30 s | 15.9 s | 1.1 s |
| CPU for a request afterwards | 0.33 ms | 0.46 ms |
| of that, the gateway's thread | 0.16 ms | 0.29 ms |
| CPU for a handshake, after 600 | 6.0 ms | 5.5 ms |

So it pays only after some 110,000 requests to one node, and it slows the storm that comes first. [The node's flags](../cli/src/main/resources/node-jvm.options) say how to turn it on. Large bodies were not timed.

`OneHotNode.java` sent a first wave of 2,000 promotes to a node with this change and the linking, and to one with neither. These are two runs.

| | before | after |
| --- | --- | --- |
| with no warm-up: CPU for a request, in µs | 186, 180 | 113, 113 |
| its p99, in ms | 14.4, 16.0 | 17.3, 12.1 |
| the second wave's p99 | 10.9, 11.0 | 36.9, 11.9 |
| warmed up: CPU for a request | 94, 94 | 80, 93 |
| its p99 | 13.1, 13.3 | 12.8, 12.5 |
| CPU for the start, the warm-up and 21,000 seats, in s | 7.7, 7.6 | 4.7, 4.8 |

## A fourth try: no half to be had

On a quarter of the fleet, a rebooted zone's cores were 96% full for 10 s, and compiling took a quarter of them. The aim was to halve a start. **It was missed.**

One of nine nodes was rebooted alone on a core. It had 5,000 seats of volumes, 12,700 of shards, and a roster of 40,000 servers. Figures are its CPU seconds, and medians of three runs in turns.
The first four rows are one comparison, and the rest another. The machine's other cores were busy, so take differences under a tenth for noise.

| | until it votes | until it has rejoined |
| --- | ---: | ---: |
| As it is, on Java 17 | 1.10 | 2.11 |
| The usual compile thresholds | 1.00 | 1.89 |
| The usual limits of inlining | 0.92 | 1.75 |
| No huge pages | 1.17 | 2.18 |
| As it is, again | 0.98 | 1.97 |
| Java 25 | 1.10 | 1.95 |
| Java 25, with `-XX:+AOTClassLinking` | 1.11 | 2.18 |
| Java 25, with an AOT cache | 1.17 | 2.69 |

We had expected most from Java 25's cache of linked classes. We did not find out why it gains nothing here. The two settings of the compiler would slow a warm node's failovers, so they stay.

The profile is flat. Until the node has rejoined, its loop takes 52%, the compiler 33% and the main thread 10%, of which picocli has half. In the loop, rejoining takes two fifths, and the log's replay and the index a sixth.
Two loops over all 16,384 shards took 8% of it, and now visit only the node's own shards, after the start. Their gain was not timed.

So fewer JVMs remain the one large gain. On the same 63 machines, nodes voted after 4.4 s with eleven to a machine, and after 2.0 s with one.
Gossip and health took 7 to 8% of the rebooted loops with eleven, and 1% with one. So a reboot is still news in the roster: ending that would gain little.

## What is left

- In a profile until the vote, picocli takes about 0.13 s, the log's set-up 0.06, and opening the jar 0.02. Most of picocli's is reading annotations.
- `up` is one more JVM on the same cores. Systemd's units do without it.
- A node with `--tls-cert` pays for Netty's test before it serves HTTP. On an empty disk it also reads the key before it votes, so that bad options stop a first start.
- The gateway's start still costs 0.8 s, which can fall beside another node's catching up.
- A node that serves HTTP asks the catalog about its own cells until it has settled, or for 5 minutes. We did not measure what the later index gains.
