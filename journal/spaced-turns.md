# Spaced turns

## The problem

On [992 machines](fleet-waves.md) the promotes' p99 was 74 and 60 ms, and the target is 40. The tail belonged to the largest wave, which filled the two cores that three nodes, the senders and a tunnel shared.
A fleet's node gets only some 1,300 requests a second in that wave, so it wakes for nearly every request and syncs for nearly every vote.

**Nothing was kept for such rates, and the target is still missed.** [Busier nodes](#a-second-try-for-busier-nodes) do space their turns. Turns 4 ms apart cut the p99 of a model fleet to a third. On real machines they only added 4 ms to the median.

## How it was measured

[`small_fleet.py`](../experiments/waves/small_fleet.py) makes 16 such machines out of one with 32 cores. Each has two cores, a network namespace, a tunnel in user space, a loop device, three nodes and its senders.
A rack of two machines is cut off, and a wave of 150 ms comes each second. Half of the volumes then attach. Variants take turns from one wave to the next, in one cluster.
Each figure is the median of the p99s of 7 to 9 waves, in ms, with its quartiles. Each column is one run with a new seed, and every history verified.

At the fleet's density, which is 80 to 90 promotes for each machine, a promote cost about what it did there:

| µs of CPU for a promote | the nodes' loops | their syncs | the tunnel |
| --- | --- | --- | --- |
| a real machine | 770 to 1,620 | 370 to 580 | 710 to 900 |
| the model | 1,010 | 510 | 920 |

Its p99 was only 14 ms, though. The model's machines are all alike, and their disks are in memory. We took a fleet's tail to come from its slower machines, and let larger waves stand for those. That was the mistake.

## What an operation causes

Two of each cell's seven members are in the dead rack. They are asked like the others, and never reply.

| | requests | replies | votes to sync | what follows, and when |
| --- | --- | --- | --- | --- |
| the secondary's promote | 7 | 5 | 5 | Its decision rides in the attach's datagrams. With no attach it is 7 more, 12 to 24 s later |
| the primary's promote | 14 | 10 | 5 | The same |
| an attach | 7 | 5 | 5 | 7 decisions at once, and a sync within 100 ms that nobody waits for |
| a deposed primary's check | 7 | 7 | 0 | Nothing, unless it finds a slot open |

Decisions get no reply, and first contact costs no datagram. Counting each method at the senders gave the same: 7.2 to 7.7 prepares and 3.5 to 4.0 accepts for a promote, on machines so overloaded that a sixth of the promotes were repeated.
Below saturation, a promote had 1.00 tries. Each node also sends 18 ticks a second, which is under 2% of a wave's rate. From 2 s after the cut, the live nodes sent next to nothing else about the dead rack.

With the attaches and ticks that fall into the same 350 ms, **a promote took 4.7 syncs and 15 runs of a node's loop.** That is hardly any sharing: it has 5 votes and 7.5 requests.

## The options

| promotes for each machine; extra µs for a packet | 90; 10 | 150; 15 | 135; 15, on a noisy host | syncs, runs of a loop, and the nodes' µs for a promote, at 90 |
| --- | --- | --- | --- | --- |
| as it was | 14 (11 to 15) | 253 (252 to 253) | 304 (256 to 480) | 4.7, 14.6, 1,526 |
| only the four that promised are asked to vote | 10 (9 to 13) | 126 (111 to 130) | | 4.7, 15.0, 1,620 |
| those four, and any whose promise comes later | 12 (10 to 12) | | | 5.0, 15.5, 1,718 |
| the loop syncs by itself | 10 (7 to 12) | | | 5.1, 18.4, 1,432 |
| `SCHED_BATCH` | 9 (8 to 12) | 102 (81 to 117) | | 4.6, 13.1, 1,483 |
| syncs at least 5 ms apart | 10 (9 to 10) | 112 (87 to 256) | | 1.5, 12.1, 1,047 |
| from 500 packets a second, naps of 2 ms | 10 (10 to 12) | | | 2.7, 6.2, 1,135 |
| the same, 4 ms | 16 (15 to 16) | 33 (30 to 43) | 144 (118 to 263) | 1.8, 4.6, 832 |
| spacing of 4 times the mean wait for a core, up to 4 ms | | 92 (92 to 103) | | |
| of 8 times, up to 8 ms | | 94 (92 to 102) | | |
| that, but a finished sync ends the nap | | 113 (98 to 148) | | |
| spacing by the excess wait, up to 4 ms: `a214451` | | | 83 (73 to 262) | |
| that, with a usual wait of a tenth; of a fortieth | | | 112 (71 to 260); 97 (70 to 260) | |
| that, up to 6 ms | | | 124 (72 to 267) | |
| that, with `SCHED_BATCH`; with four votes | | | 94 (56 to 160); 118 (79 to 171) | |

The first column's differences are within the noise. A p99 near 250 ms means that a tunnel overflowed, and a promote with fewer than three replies waited that long. The first eight rows are in [a patch](../experiments/waves/switches.patch) against `9489b37`.

- **Fixed naps** halve the nodes' CPU, but put 6 ms on the median where cores are free. So the node must know that its machine is crowded. Linux tells how long a thread has waited for a core.
- **The mean wait** was [tried before](full-machine.md#what-failed), from 2,000 requests a second, which a fleet's node never reaches. It is also a poor guide: a napping thread gets its core quickly, so the naps end while the machine is still full.
- **The excess wait** is the sum of all waits, less a twentieth of the time that has passed, and at most 8 ms. One short wait is forgotten at once, while a crowded machine keeps the naps going. It did as well as fixed naps, and none of its settings mattered.
- **Four votes** saves 8% of the datagrams, and added nothing to the naps. A member that stops between the phases would cost a timeout, so it stays for nodes that report a queue.
- **`SCHED_BATCH`** added nothing to the naps either. It would make a lone request wait for the end of another program's time slice.

## Why it was taken back

`a214451` and its parent played the same three storms on the same 66 real machines, with 1.83 times the usual promotes. Each had a fresh cluster, and ran once.

| ms | before | spaced turns |
| --- | --- | --- |
| the promotes' p99 | 79, 82, 73 | 87, 74, 84 |
| their p50 | 14.5, 10.5, 12.1 | 18.3, 14.6, 15.3 |
| the deposed primaries' p99 | 44 to 54 | 59 to 64 |

The median shows that the naps happened. We did not measure the CPU that they saved there.

They also slowed work that is no wave. A [stricter rule](../experiments/waves/space-turns-by-excess-wait.patch) naps only once the waits exceed a fifth of the time by 4 ms. It never ran on real machines, and did not cure that:

| ms | before | the stricter rule |
| --- | --- | --- |
| the model with 130 promotes for each machine: p99 | 121 (115 to 126) | 43 (40 to 56); fixed naps had 27 |
| `lone.py` on five cores, p50: calm | 2.3, 2.1, 2.1 | 2.0, 4.6, 2.8 |
| a paused member | 1.8, 1.9, 1.4 | 2.3, 7.0, 1.6 |
| both copies at once | 2.2, 2.4, 2.1 | 6.2, 8.2, 4.5 |
| `storm` on 32 cores, trimmed and half as long: p99 | 6.5, 5.1 | 7.5, 6.6 |
| `waves` on 32 cores, trimmed: p99 | 231 | 232 |

## Who has the tail on real machines

These are the 21,450 promotes of the three storms without spaced turns.

| the survivor is in | cores of its cell's live machines | promotes | p99, ms | in the two densest waves | of the slowest 215 |
| --- | --- | --- | --- | --- | --- |
| the dead rack's zone | 2 | 13,659 | 63 | 68, 73 | 12 |
| another zone | 1 | 7,791 | 91 | 101, 100 | 203 |

**So the tail belongs to the volumes with copies in two zones**, whose senders and live members are all on machines with one core. Those had about half as many promotes for each core. The model had no such machines, and we do not know why they are slower.
In the largest waves a ping to one of them had a p99 of 38 to 44 ms, against 23 to 28, from under 200 samples each. The tail was spread over dozens of senders, and nearly all of its wait came after sending.
Three quarters of it were primaries, which need two round trips. 1% of all promotes were repeated, so repeats add no load to speak of.

The next run should give every zone two cores, or profile a machine with one in a wave.

## The returning rack

In the model the rack's two machines come back, and their deposed primaries check for 2 s. Later bursts of checks meet nodes that have caught up. Each figure is one burst. The variants of this page took turns in them, so the rows give only orders of magnitude.

| checks a second from each machine | the nodes | p99, ms | tries | datagrams that the tunnel dropped, for a check |
| --- | --- | --- | --- | --- |
| 2,000 | have caught up | 5 to 39 | 1.0 | 0 |
| 2,000 | have just returned, with 5,000 seats each | 167 | 1.0 | 0 |
| 2,000 | have just returned, with 30,000 seats each | 2,527 | 2.1 | 6 |
| 4,500, with a dearer tunnel | have caught up | 3,533 to 9,744 | 2.6 to 4.0 | 10 to 19 |

So the senders alone were not the limit at the fleet's rate, though the model flatters them: one of a check's seven members is on the sender's own machine. The returning nodes fetch the states that they missed through the same cores and tunnel, and a real one has a thousand partners to ask.
Once a tunnel overflows, a check loses all seven requests together, and waits 250, 500, 750 and then 1,000 ms between tries. That makes waits of seconds with no limiter involved. We did not show that this is what happened on 992 machines.

A client whose last read took over 20 ms could ask only some members, and the rest after three times that. In the last row's case, asking four gave 3,553 ms with 2.0 tries, and asking five 3,596 with 2.4.
That is within the spread of asking all, and a dead member would delay such reads, so it was not kept. It is in the patch too.

## Rejected on paper

- **Asking five members first.** With two dead, only one choice of five in 21 has neither, and ten have both. A client does not know which rack has died.
- **Members passing decisions on.** A promote's decision is already out of the wave, and an attach's would cost the nodes more datagrams than it spares the clients.
- **A stale check refused by the first member that knows a later epoch.** The refusal would be right. But it carries a record, and that member may have missed the attach, which the new primary was told of before the check began. That is not strictly serializable.

## A second try, for busier nodes

In `waves` on one machine, the 24 nodes outside the dead rack's zone get about a fifth as many requests as those inside. Yet in the largest wave their loops ran for 80 to 90 ms, against about 200, and their sync threads nearly as long as any.
They heard too few packets to nap, so they woke for each and synced for nearly every vote, with cold caches. We first blamed repair, but the same showed with repair off.

On a full machine a wave ends when its work does, so a wait that saves work costs nothing. These are paired waves of 24,000 promotes in 120 ms, on 36 nodes and 32 cores with no repair. Each figure is the median of six. The history was not verified.

| turns and syncs are spaced | p99, ms | µs a promote | of that, nodes' loops | sync threads |
| --- | --- | --- | --- | --- |
| never | 228 | 378 | 151 | 34 |
| by 8 ms, while the waits for a core exceed a tenth of the time | 200 | 348 | 133 | 22 |
| by 8 ms, in every wave | 170 | 315 | 118 | 17 |
| by 5 ms | 174 | 329 | 122 | 20 |
| by 14 ms, and 6 for callers | 182 | 316 | 116 | 13 |
| by 8 ms, and 4 for callers | 181 | 326 | 120 | 18 |
| by 8 ms, with naps for 512 packets and not 128 | 175 | 329 | 123 | 17 |
| by 8 ms, with no reply thread | 171 | 320 | 152 | 17 |

Spacing in every wave would slow an even storm on free cores, so it must follow the waits. We first shipped a twentieth for the tenth, and that slowed the even storm too.
Now naps begin when the waits exceed a quarter of the time, and go on while they exceed a twentieth. Each cell has spacing off and then on. The storms were trimmed, ran once each, and were verified.

| naps begin at | paired waves: p99, ms | µs a promote | the even `storm`: p99, ms |
| --- | --- | --- | --- |
| a twentieth | 251, 198 | 402, 339 | 13.2, 20.3 |
| **a quarter**. The host withheld cores during its waves | 335, 286 | 377, 341 | 12.6, 12.2 |

In the first row's cluster, callers that waited 120 ms and not 40 for a spare, and were never hasty, had 178 ms and one datagram less. That was not kept, as its cost with a second fault was not measured.

**The targets are still missed.** With the first row's rule, one run of `waves` with seed 9711 had a p99 of 239 ms, and one of `at-once` with seed 9601 took 0.85 s, beside the floor's 0.40.

Spacing holds only at the crest of a wave, since work that waits for each answer would lose throughput, and only from 2,000 packets a second, which leaves a fleet's rack storm as it was.
