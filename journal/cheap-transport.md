# A transport that is cheap for strangers

## The problem

In a storm each of 40,000 clients has its own key, and talks to a node once or twice. Profiles of 0.4.0 showed that this is the worst case
for the JDK's cipher, which expands a key again whenever it changes and leaves 2.5 KB of garbage each time. Cipher and key derivation took
a fifth of a node's time for a request, made half of its garbage, and were the only code on the path that the optimizing compiler had to
compile, which it often did in mid-wave. Each datagram also had a system call of its own, and passed through two buffers and the JDK's channel.

## How it was measured

All figures are from four cores of a shared 32-core virtual machine (AMD EPYC, Java 17), unless they say otherwise. Compare only figures in one table.

- **A hot node** is a real process with 150,000 replicas. It gets waves of 21,000 requests from 14,000 strangers, at 40,000 a second,
  much as `experiments/hot-node` sends them. The variants run side by side and take each wave in turn. The figure is all CPU of the process for a request, as the
  median of nine waves. They were built before the acceptor was made cheap, so the gains are the transport's own.
- **`PacketCost`**, in the transport's tests, has strangers each ask seven echoing nodes once. It prints what their loop pays for such a round.

## Which cipher

The wire must stay AES-128-GCM with keys from HMAC-SHA256, and the project has no C. The first two columns are a hot loop under a node's
compiler flags, with 120 bytes and another key each time. In the node, every variant has the new sockets.

| cipher | seal, µs | derive, µs | hot node, µs | its first wave | needs |
| --- | --- | --- | --- | --- | --- |
| 0.4.0 as it was | 2.5 | 0.8 | 31.5 | 39.8 | |
| The JDK's, with copies to and from the batch | 2.5 | 0.8 | 31.5 | 47.2 | nothing |
| Corretto 2.5 | 1.6 | 1.0 | 29.1 | 33.3 | a jar for each processor, and 0.35 s to load |
| Conscrypt 2.10 | 1.4 | 2.3 | 28.6 | 28.7 | a jar of 7 MB |
| Conscrypt's internal one-call seal | 0.7 | | | | access to a private class |
| OpenSSL 3 through JNA | 1.3 | | | | `libcrypto.so.3` |
| OpenSSL 3 through jffi | 0.65 | | | | `libcrypto.so.3` |
| Nettle through JNA | 1.5 | 1.7 | 25.2 | 29.9 | `libnettle.so.8` |
| **Nettle through jffi** | **0.40** | **0.48** | **23.1** | **23.1** | `libnettle.so.8` |

In the node, Corretto and Conscrypt derived their keys with the JDK. A seal by Nettle is five calls, so the bridge matters as much as the library: an empty
call took 96 ns through JNA's direct mapping, and 12 ns through jffi. Java's own foreign functions would do as well, but are not final before Java 22.

Nettle has a price. A machine must have it, the Java client now runs only on Linux, and a program that embeds the client on Java 24 or later needs a flag to avoid
a warning. Any native library would bring that warning. Conscrypt needs nothing installed, and costs a node 5.5 µs more. It is kept as
`experiments/transport/conscrypt.patch`. Nodes and commands on Nettle 3.4.1, 3.8 and a build of 4.0 have run in one cluster. A later file name will need a change. Only x86-64 was run.
The run with 4.0 was not repeated on the final code of 0.7.0, as we had no package of it: our Debian has 3.8.1, and the newest that we could get from conda-forge was 3.10.1.

## The other changes

Each row takes one thing out of the final transport, on the hot node. The table's runs were made apart from those above.

| variant | µs for a request | of that, the loop |
| --- | --- | --- |
| the final transport | 21.6 | 12.0 |
| with 0.4.0's table of callers | 23.8, and 23.2 against 22.1 on average | 12.1 |
| without the reply thread | 21.0 | 16.8 |
| without that thread, and with one datagram for each system call | 22.7 | 18.4 |

- **Batches** of 32 gain 1.7 µs, or 7%. A packet is opened where the kernel wrote it, and sealed where the kernel will read it.
- **The table of callers** was one array that doubled up to 14 MiB. Its cost was less the look-up than the copying, page faults and collections of its growth.
  Rows now form a ring of pages in order of arrival, behind a small index. So the earliest caller is forgotten, and no longer the longest silent one.
- **The reply thread** costs 0.6 µs, and takes 4.8 µs off the loop that sets a wave's length. It now only makes the system call.
- **`poll` in place of `epoll`** saves 0.35 µs of each send in a C loop (4.47 against 4.82), since the kernel tells an epoll set of every packet that leaves.
- **`getrandom`** replaces the read of `/dev/urandom`. Every id, ballot and burst of nonces still [asks the kernel](memory-snapshots.md).
- **The hash of a large message** is Nettle's too, so that repair's first batches start no compiling. It was not timed alone.

| | 0.4.0 | now |
| --- | --- | --- |
| a client's round of seven requests and replies, at 8,000 a second | 99 to 102 µs | 70 to 72 µs |
| the same at 500 a second, where each wakes its node | 336 µs | 298 µs |
| garbage for that round, and for a request at the node | 22.9 KB, 3.7 KB | 2.6 KB, 0.35 KB |
| a lone promote's median, in two replays each | 3.6, 3.0 ms | 2.6, 3.0 ms |
| a node's start: time until it listens, CPU with its warm-up, memory | 2.5 s, 7.5 s, 149 MiB | 2.3 s, 6.2 s, 144 MiB |

## What is left

Of a client's 70 µs, 40 are the kernel's sending and 7 its receiving, 5 are Nettle, and about 15 are Java. On loopback the sender also pays for delivery.
At a node the transport takes about 12 µs, of which the kernel has 8. So only fewer datagrams can gain much more.

| tried | result |
| --- | --- |
| A socket of IPv4 alone for clients; no checksum; the don't-fragment flag, which spares an id | 4.44, 4.55 and 4.45 µs a datagram in C, against 4.47 |
| Segmentation offload, with four datagrams to one peer in a call | 1.9 µs a datagram. Only a load generator, whose thousands of clients share a socket, ever has such runs, so it would flatter the benchmark and help no fleet. Not built |
| The optimizing compiler for the transport alone | A round went from 71 to 64 µs, and a request from 8.1 to 7.5. That is not worth compiling in a node's first wave |
| Netty's epoll | Not built. Its batches come only with its channels, and with objects for each datagram |

## Naps

A loop that hears over 8,000 packets a second naps for 1 ms between turns. Other settings took turns in one cluster of nine nodes, with ten waves each
of 600 promotes in 100 ms (`experiments/transport/naps.patch`).

| a node naps from, packets a second | nap | p50, ms | p99, ms: median and range |
| --- | --- | --- | --- |
| 8,000, as before | 1 ms | 23 | 62, 41 to 126 |
| 2,000 | 1 ms | 18 | 58, 26 to 84 |
| 2,000 | 1 ms, or until a sync ends | 19 | 57, 24 to 91 |
| 1,000 | 1 ms | 21 | 49, 23 to 78 |
| 1,000 | 2 ms | 21 | 38, 23 to 92 |

No setting saved CPU, the ranges overlap, and earlier naps would delay an even storm, which was not measured. So the setting stays. The last row
deserves a run on a quiet machine with 36 nodes, as does the reply thread's threshold of 16 packets, which was not tuned.

## Wrong guesses

- Conscrypt first seemed to take 4 µs. It copies the whole array that a message is in, and the test's was 224 KB.
- A library with one call for a whole seal seemed the only way around a slow bridge. A quicker bridge was better, and gave the system calls too.
- The first comparison of naps showed half the p99 for one setting. Six settings took turns over volumes that repeated every six waves.
