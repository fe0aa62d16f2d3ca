# The node's path from socket to log and back

## The problem

When failovers come in waves, a dozen nodes get most of the requests, and their single loops set the length of the storm. A saturated node
took 36 to 51 µs for a request, where a bare Java node with the same sockets, cipher and syncs takes 8 to 13. The aim was 15.

A profile of a burst, by share of a node's CPU:

| part | before | after the first change below |
| --- | --- | --- |
| `sendto` | 17% | 17% |
| `recvfrom` | 5% | 4% |
| AES key expansion | 8% | 9% |
| the rest of the cipher | 6% | 6% |
| the acceptor and its answers | 19% | 21%, of which 3% was a hook of repair's that is now gone |
| the threads that write and sync | 11% | 11% |
| compiler and collector | 9% | 7% |

## What was changed

1. **Rows are read in place.** `ReplicaRow` takes the slot, seat and epoch from a row's first bytes, and a reply copies the state's stored encoding. A map of unsynced
   cells became an array of log positions.
2. **A light promise needs no write.** It used to wait for `write()`, on a thread of its own, so that it would outlive the process. Now the mark in shared memory says that
   an unsynced promise is out. A process that dies before the next sync, within 0.1 s, starts as one that lost its promises, and keeps the floor. That costs
   a promote one round until the seats are renewed, and saves two hand-overs in each prepare.
3. **A second thread seals and sends replies**, when 8 or more go out at once. Replies need no order, so nothing else changed.
4. **Background requests are paced by their bytes**, since repair's now come in batches.
5. **Datagrams fit 1,280 bytes.** Version 0.3.0 can join only fragments of its own size, and drops a packet with an unknown flag. So later versions show themselves by
   an empty first message, which it ignores. The protocol level could not do this, as clients of 0.3.0 outlast it.

## Each change by itself

Nine nodes and the load generator on 8 cores of a virtual machine, each commit against its parent, in turns, three times. Figures are for one operation, over all nodes.
A promote is about 10.5 requests. The machine's speed drifted by a fifth between runs.

| change | 15,000 promotes at once: all CPU, µs | of that on the loops | garbage, KB | 4,000 puts a second: p99, ms |
| --- | --- | --- | --- | --- |
| before 1 and 2 | 525, 445, 554 | 391, 330, 414 | 85 to 93 | 454, 78, 143 |
| after 1 and 2 | 407, 489, 445 | 306, 366, 324 | 81 to 85 | 28, 18, 26 |
| before 3 and 5 | 350, 412, 413 | 264, 310, 311 | 79 to 80 | 23, 16, 25 |
| after 3 and 5 | 365, 445, 413 | 187, 227, 223 | 81 to 88 | 16, 36, 21 |

So the first two save about a tenth of the CPU, which one pair of three does not show, and most of the puts' tail. They were not measured apart. The second thread takes 28% off the loops and adds
up to 8% in all. The burst was no shorter there, since the generator's two loops bound it. Change 4 was not measured.

## The miss

A request still costs about 39 µs on that machine, and 21 on the loop. [The benchmark](../docs/benchmark.md) has the figures at full size.

My wrong guess was that decoding rows into objects was most of the gap. A volume without keys has a row of 150 bytes, and it was a twentieth. Of the 8 KB of garbage for a request,
5 are the JDK's cipher, which Java 17 keys anew whenever the session changes. The kernel, the cipher and the syncs are half of all CPU, so we concluded that no rewrite reaches 15 µs.
That was wrong: most of the cipher's half was keying, which could go too. [A later node](cheap-node.md) took 16 µs where this one took 26.

| not built | why |
| --- | --- |
| Messages decoded in place, and pooled jobs | The dispatcher is 4% of the profile |
| A cipher for each caller | A storm's callers mostly come once, and making a cipher costs more than keying one |
| GCM composed from AES and a hand-written GHASH | It would save about a tenth, and would be our own cryptography |
| A third thread that receives and opens | It would take a further quarter off the loop. It is the next step where cores are idle, and adds CPU where they are not |
| The optimizing compiler for the whole path | It gave 8 to 20%, for seconds of compiling in the first storm |

## On separate machines

To take the generator's shared cores out of the comparison, `waves` (seed 6620, 60,000 failovers within 3 s) was played on 36 virtual machines of 2 cores. Each ran one node, its share of the senders
and a network tunnel. With 4 racks to a zone, nine machines took nearly all of the storm. The dead rack's three nodes were paused. The runs alternated, and no answer was wrong.

| | 327c4ec | 14ce9a0 |
| --- | --- | --- |
| promotes: p50, s | 0.77, 0.88 | 0.40, 0.52 |
| promotes: p99, s | 6.4, 4.6 | 5.7, 3.4 |
| promotes unanswered | 0, 0 | 0, 0 |
| attaches unanswered, of 60,000 | 5,577, 3,178 | 1,133, 0 |
| checks unanswered, of 76,692 | 4,384, 1,862 | 7,109, 2,738 |

Those nine machines were far too small for the storm, so this shows only the direction: promotes and attaches gained, and the deposed primaries' checks lost. It does not confirm the benchmark's figure.
