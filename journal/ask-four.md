# Four nodes for each failover

## The problem

A wave's p99 is about its promotes, times the CPU for each, over the cores, less the wave's length. Most of that CPU goes with datagrams.
In 0.6.0 every live member served every phase, though four are a quorum. These counts are for a cell with one dead member, and leave out what is sent to that one.

| datagrams | 0.6.0 | now |
| --- | ---: | ---: |
| the secondary's promote | 12 | 8 |
| the primary's promote | 24, or 20 behind a reported queue | 16 |
| an attach: the look-up, two phases and the decision | 4 + 12 + 12 + 6 | 2 + 8 + 8 + 6 |

## Whom to ask

| option | verdict |
| --- | --- |
| The last four seats | It suits only racks of one node. On a fleet one of the four is in the dead rack half of the time |
| Exactly four: the caller's own rack first, then members that are alone in theirs. [The patch](../experiments/waves/exactly-four.patch) | Built first. It needs the caller's site, which is optional. A lone failover has no reply to spare, so one slow or dead member takes its median from 2 ms to 8 |
| **Both copies' racks, and as many others as leave four if either rack is dead** | Chosen. A dead rack does no work, so a storm costs the nodes the same as with exactly four. If only a server has died, five or six answer. It needs no site |

A caller cannot know of a wave before its first reply. With the last option it need not: the rack's death both causes the wave and removes the extra replies.
Only a proposer's first round spares anyone, and only for a promote or an attach. The attach's look-up asks one node outside both racks, another after 10 ms, and two more after 50.

## When to ask the rest

A missing reply is late once none has come for four times as long as the slowest took, and at most 40 ms. The caller then asks one spared member for each reply that it lacks. Before the first reply nothing is late, as the spared are no quorum.
If the spared stay silent too, though two or three members answered within 10 ms, the request is repeated without the usual wait of 40 or 250 ms.
After a first phase of over 10 ms, only those who promised are asked to vote.

`experiments/waves/AskFour.java` of 7249e8a2 plays 1,000 promotes, half for each copy, on seven simulated nodes that serve 5,000 requests a second. These are p99s in ms over five seeds, for asking all and then for sparing.
Asking all is 575704d5 with nobody spared. At the low rate that is what 0.6.0 does.

| members dead with the peer | 0 | 1 | 2 |
| --- | --- | --- | --- |
| in 5 s | 3, 3 | 3, 4 | 3, 4 |
| with 5% loss each way | **3, 11** | 52, 35 | 63, 43 |
| with 20% | 297, 163 | 502, 351 | 733, 539 |
| with another member dead, or 100 ms late | 3, 3 | **3, 13** | **4, 13** |
| in 150 ms | 121, 91 | 128, 67 | 139, 101 |
| with 5% loss each way | 161, 157 | 225, 233 | 345, 285 |
| with 20% | 308, 336 | 502, 440 | 752, 696 |
| with another member 100 ms late | 129, 104 | **139, 167** | **155, 193** |
| with another member dead | 128, 104 | 139, 146 | **155, 187** |

The bold cells are the price. A second fault costs about 10 ms, and in a wave a second wait in the queue. With 5% loss and no dead member, this version missed the limit of 1.1 times 0.6.0's p99. [A later rule](#winning-back-the-price-under-loss) is for that.
Seven first tries fail once in 400 phases, and six once in 70. Exactly four had 21 ms there.

## On real processes

**Paired waves** have 24,000 promotes in 150 ms, on 36 nodes and 32 cores, with no repair. Variants take turns in one cluster, and each figure is the median of five waves. About two datagrams in each row are from earlier waves.
The hosts had other tenants, so compare only within a run.

| run | variant | datagrams | CPU for a promote, µs | p99, ms |
| --- | --- | ---: | ---: | --- |
| calm host | all are asked | 18.8 | 454 | 214 (208 to 236) |
| | a late reply brings in all the spared | 16.1 | 432 | 190 (145 to 219) |
| | nothing is late for a second, as a bound | 13.9 | 387 | 163 (136 to 310) |
| noisy host | all are asked | 19.0 | 568 | 304 (240 to 350) |
| | **one for each missing reply** | 15.6 | 496 | 201 (192 to 276) |
| | the same, with 160 ms in place of 40 | 14.5 | 487 | 201 (166 to 265) |
| | and eight times the slowest reply | 14.5 | 447 | 253 (173 to 334) |
| | nothing is late for a second | 14.1 | 487 | 269 (160 to 344) |

More patience saves datagrams, but leaves a wave waiting for whichever node has lost its core. So the limit stays at 40 ms.

**Under loss**, 12 nodes and their callers shared three cores of a busy machine, at 333 promotes a second. The runs took turns, and all were verified. They are too noisy to show the first row's limit.

| p99, ms | 0.6.0 | all the spared at once | one for each missing reply |
| --- | --- | --- | --- |
| 5% each way, with the peer's rack dead | 77, 90, 104 | 65, 89 | 61, 133 |
| 20%, likewise | 502, 488, 505 | 502, 444 | 379, 398 |
| 5%, with nobody dead | 19, 19, 17 | 86, 30 | 39, 58 |

**All runs at full size used seed 9601.** One small pair on three cores had seed 48113, two nodes in each rack and 1,000 promotes, and was verified. Against 0.6.0, all of 0.7.0 took the datagrams from 124,000 to 99,000, and the attaches' p99 from 302 ms to 30.
The promotes' p99 rose from 129 ms to 195. The load generator, with the short rehearsal, was compiling during that run's largest wave.

**A fault at the peak** of 4,000 promotes, on the same cores, in one run: the p99 was 14 ms with none, 12 with a paused node and 18 with a slow disk. With a rack dead as well it was 33, 52 and 69, and 134 when a node was killed.

## Winning back the price under loss

A caller that remembered loss could ask all for a while. But a server's promote is often its first request in minutes, and one silent member looks the same as its peer's dead rack.
What a promote does know is how quickly its first replies came. If they took under 5 ms there is no wave, and more requests cost nobody anything. So it now waits only as long again as the slowest took, and then asks all the spared.
A repeat keeps its old margin: with the short one, the only quick repeat came too soon to outlast a gap of 12 ms, which a scripted test caught.

Variants took turns in one cluster of 10 nodes on five cores, with nobody dead and 5% loss each way. Each figure is the median p99 of 9 or 10 turns of 400 promotes in 0.7 s, with its quartiles.

| | p99, ms | datagrams, with the cluster's own |
| --- | --- | ---: |
| all are asked, as in 0.6.0 | 8.0 (6 to 9) | 28.5 |
| one spared member after four times the slowest reply | 18.1 (16 to 31) | 23.4 |
| **all the spared after once the slowest, if that is under 5 ms** | 8.2 (8 to 10) | 23.0 |
| the same, under 10 ms | 8.4 (7 to 11) | 23.4 |
| after twice the slowest, under 10 ms | 11.7 (10 to 17) | 23.4 |

In waves of 3,000 promotes it cost nothing: 18.9 datagrams for 19.0. For attaches too it cost two datagrams on a busy cluster, so they stay patient.

Those turns still had the hasty repeat. The final rule then took turns with 0.6.0, on 12 nodes with 400 promotes a second for 8 s. The p99s were 12, 10 and 27 ms, against 20, 30 and 21.

**On a starved machine the limit is still missed.** While other work filled the same cores, a reply took some 9 ms, so the rule seldom applied. The p99s were then 73, 77 and 73 ms, against 37, 42 and 42.

## An attach's look-up beside its first phase

An attach looks its secondary up, and only then asks for promises. [This patch](../experiments/waves/attach-head-start.patch) sends both in one packet, and holds the proposal until the answer is in.

| in turns in that cluster | as it is | with the patch |
| --- | --- | --- |
| datagrams for a promote with its attach | 37.7 | 36.0 |
| the CPU for both, µs | 1,189 | 1,169 |
| 4,300 attaches a second: p50 and p99, ms | 16, 56 | 19, 55 |
| 430 a second | 2.2, 5.6 | 2.2, 7.6 |

Only the datagrams differ by more than the noise. It would save a round trip between zones, but it adds a state to the proposer, and a mistyped name would leave a promise that costs the secondary its takeover. It was not kept.
An attach in one round would save eight datagrams. We did not bring it back, because a client would again [hold a ballot for seconds](memory-snapshots.md#the-ballot-in-use).

## The tail on 66 machines

Two storms of `waves` at 9729d2a5 had p99s of 75 and 81 ms. We guessed that promotes waited for a dead member, and that was wrong.
Each of the 7,800 cells had two members in the dead rack, and the choice of spares allows for that. Only 23 of the 516 promotes over 40 ms were repeated, and the waits have no peak at any timer.

The tail belongs to a few slow machines. With a rack dead, four of the five live members are asked, so a promote waits for the slowest of them or until that one is late.
We picked the six worst machines of each storm from these same promotes, which flatters the split. The four are worked out from each cell's seats, and were not logged.

| on a slow machine | promotes | p50, ms | p99, ms | over 40 ms |
| --- | ---: | ---: | ---: | ---: |
| neither the caller nor any of the four | 5,981 | 11 | 40 | 59 |
| one of the four | 1,150 | 18 | 80 | 189 |
| two or more | 83 | 36 | 136 | 33 |
| the caller alone | 7 | 20 | 31 | 0 |
| the caller and one | 362 | 24 | 107 | 110 |
| the caller and two or more | 217 | 45 | 107 | 125 |

Callers in the zone whose machines had two cores had a p99 of 52 ms, and those on one core had 94, [as before](spaced-turns.md#who-has-the-tail-on-real-machines).
The cores were idle only on average. The host withheld a fifth of the time of the two worst machines, and up to 59% of a second from one. In its busiest second the third worst was idle for 12%.

Asking all would let a promote do without one slow member, as in the second row. It cannot help a slow caller, and with two slow members it still needs one. So we expect it to shorten the tail, but not to reach 40 ms on such machines.

**It is not built.** A promote would ask all unless its loop hears 8,000 packets a second, or four of its members have reported a queue.
The sign must be the loop's and not the client's, since on one full machine each client has only a promote or two. The rehearsal must take both ways, or the first wave throws compiled code away.

## What the spared miss

- **The decision** reaches them as before. A promote's is held, and an attach releases it only to the members that it asks. The others get both decisions in one packet, so catching up takes no datagram more.
- **A reader or repair** that comes before the decision needs all four voters to see that the slot is decided. Otherwise it finishes the slot, in one more round trip.
- **A watch** needs the notices of all four voters. If one is lost, it reads the volume after 250 ms.

## What failed

- **Our first version spared nobody in the second phase.** Closing the first phase erased the note that it had spared anyone. A run on real processes did not show that, and the first scripted test did.
- **Bringing in all the spared at once** gave back nearly half of the saving. One slow member made a promote ask everyone, repeat itself, and ask everyone to vote.
- **Giving the load generator's servers their sites** gained nothing with exactly four: 232 ms against 225, in that first version.
- We expected the client's CPU to fall with its datagrams. In three runs of four it did not move. We suspect that a client which keeps up works in smaller batches.

## Details as of 0.7.0

The proposer asks the spared members as soon as the replies so far cannot make a quorum. It also asks one spared member for each reply that is late.
Replies count as late once none has come for four times as long as the slowest took, or for 40 ms at most. If a promote's replies took under 5 ms, it waits only that long again, and then asks all members.
