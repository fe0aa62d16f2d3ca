# Transport: sealed datagrams on plain NIO

## The problem

A node serves thousands of storage servers that say nothing for months, and then all ask within a second. Whatever a
first request needs (a connection, a handshake, a look-up) is paid for inside the storm, by a stalled customer. Every
message must still be authenticated.

All figures here are CPU time of the handling thread, on loopback, on JDK 17 and a 32-core AMD EPYC virtual machine
that was also compiling (load average about 5). They are one or two runs each: good for factors, not for percents.

## Datagrams, or TCP with TLS

| what a node pays to meet a new client | CPU |
| --- | --- |
| mutual TLS 1.3 handshake, P-256, the JDK's `SSLEngine` in memory, no TCP (first 400, next 400) | 3,275 and 2,696 µs |
| deriving a session key with one HMAC | 0.22 µs |

The TLS client paid another 2,300 to 2,700 µs. A dead rack makes up to 60,000 volumes ask 7 nodes each. If only a
tenth of those pairs were strangers, handshakes would take over 200 core-seconds. Keeping every connection open instead
means thousands of idle sockets a node, and keep-alives to learn which still work. Datagrams won on this alone. Both
kinds of TCP transport, and a native TLS library, were [built and measured later](datagrams-or-tls.md).

## Plain NIO, or Netty

An unsealed echo of 200 bytes, two alternating runs, `-Xmx64m` with the serial collector. Netty 4.2.21 used its epoll
transport with batched reads and writes.

| | NIO | Netty |
| --- | --- | --- |
| µs an echo, 256 in flight, warm | 6.6, 5.5 | 5.1, 6.7 |
| µs an echo, one in flight, warm | 30, 35 | 39, 37 |
| µs an echo, the first 1,000 | 45, 46 | 99, 132 |
| ms to start | 18, 21 | 183, 345 |
| resident MiB at the end | 45, 45 | 96, 117 |

We expected `recvmmsg` and `sendmmsg` to win clearly under load. They did not: the difference is within the noise.
Cold, which is how a storm finds a node, Netty costs over twice as much, and it would be the client library's only
large dependency. So the loop is NIO.

## Sealing

`PacketCost`, in the transport's test sources, prints these. Messages are 150 bytes, and each request to the node comes
from another of 40,000 sessions.

| | µs | garbage, bytes | µs with `-XX:TieredStopAtLevel=1` |
| --- | --- | --- | --- |
| derive a key | 0.22 | 112 | 2.65 |
| seal and open, the same key as before | 0.73 | 2,080 | 9.97 |
| seal and open, another key | 1.68 | 3,384 | 11.44 |
| bare send and receive | 4.54 | 0 | 5.28 |
| a node hears and answers: the first 1,000 | 66.8 | 6,001 | 47.8 |
| the next 4,000 | 22.1 | 5,522 | 33.0 |
| the next 15,000 | 13.3 | 5,329 | 27.4 |
| warm | 8.3 | 5,007 | 20.3 |

- A change of key on every packet was the worry, and costs 1 µs. We tried 512 ciphers for each socket, picked by key, so
  that a reply finds its request's key schedule (two alternating runs, load average 23). Garbage fell from 4,900 to
  3,860 bytes, and warm time from 11.9 and 13.2 µs to 10.3 and 11.9. But the first 1,000 requests rose from 51 and 57 µs
  to 78 and 75. A storm meets cold nodes, so we kept one cipher for each socket.
- Most of the garbage is made inside the JDK's GCM, which has no way to reuse its state. We did not write our own
  cipher to avoid it.
- The AES and GHASH instructions are used only by the optimizing compiler. **Never run a node with C1 alone**: sealing
  gets 7 to 14 times slower. For the same reason cold code matters more than anything else in this table.

## Keys and nonces

The requester draws a 64-bit session id, and the key is an HMAC of the cluster id and that id. Replies use the same
key. Had each node its own sending key, a cold client would derive seven before it could read its answers.

Several parties thus seal under one key, so their nonces must never meet. Each counts up from a random point among
2^96. Two runs of *n* packets overlap with a chance of about 2*n*/2^96, and the same covers two requesters that draw one
session id. Nothing is stored, so a restored disk cannot repeat a nonce. Cloning a running process's memory can.

## Replays

The usual bitmap of the last 64 counters does not fit. A party counts its packets to all nodes together (a counter for
each destination would grow with every node that it meets), so one node sees gaps of thousands, and swapping two packets
would look like a replay. A node keeps instead the 15 highest counters of each session, in a 96-byte row of a flat
table. This is best effort: a restart or an eviction forgets it. Safety rests elsewhere: handlers are idempotent, and a
reply echoes a random exchange id, which is also why replies have no window.

## Large messages

Catalog shards reach 512 KiB, or 380 packets. At 1% loss only 2% of such sends arrive whole, so numbering each send
would never finish. Fragments are named by the hash of their message, and the asker's ordinary repeats fill each
other's holes. That took the place of a stream transport, with its second port and second security scheme. The price
is that a repeat resends everything, and that there is no congestion control beyond the askers' back-off.

## Timers

Nearly every timer is a retry that gets cancelled. They live in a binary heap in which each knows its index, so a
cancelled one is gone at once. A timing wheel was not tried. `select` takes whole milliseconds; we round up, so an idle
loop fires a timer up to 1 ms late and never spins.

## Many clients in one process

Replay needs 40,000 clients and has far fewer file descriptors. A client is therefore a session on a socket that may be
shared, and replies find it by session id. It has no timer until it is used. Opening 40,000 on one loop took 174 ms and
about 800 bytes of heap each.

## Details as of 0.7.0

Messages of up to 512 KiB are sent in fragments. A node asks another for those that are missing after 5 ms, which at most about doubles what a message costs. Clients repeat the whole request.
A node remembers 131,072 callers, and derives the key of an earlier one again.
A packet that is overtaken by more than 14 of its caller's counts as a replay, and its request is repeated.

Each nonce is partly drawn from the kernel. A client that was resumed from a snapshot is told that its session is stale, and takes a new one.

Host names are looked up in the background, in turns and when a node stops answering. So the first requests to a node whose address has changed may be lost, and are sent again.
A name that a request waits for is looked up at once, and a client's locations file keeps the addresses last found.

If a name has several addresses, one is in use at a time. At first, and after 100 ms without an answer, each address is sent an echo along with the next message.
The first whose echo returns takes over, unless that of the address in use follows within 100 ms. An address that loses its echoes gets fewer, down to one in 0.8 s. Replies may come from any address.
A large or repeated request takes along an echo that fills a datagram, at most every 100 ms. If the address in use loses it, one that returns such an echo takes over.

Linux charges a socket for what waits for a dead neighbour. So once a quarter of the send buffer is in use, a node is sent only a few packets beyond its last answer. Further messages wait up to 1 s for its next answer, which a small echo asks for.
