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
Only a proposer's first round spares anyone, and only for a promote or an attach. The attach's look-up now asks one node outside both racks, and then three.

## When to ask the rest

A missing reply is late once none has come for four times as long as the slowest took, and at most 40 ms. Before the first reply nothing is late, as the spared are no quorum.
If the spared stay silent too, though two or three members answered within 10 ms, the request is repeated without the usual wait of 40 or 250 ms.

[`AskFour.java`](../experiments/waves/AskFour.java) plays 1,000 promotes, half for each copy, on seven simulated nodes that serve 5,000 requests a second. These are p99s in ms over five seeds, for asking all and then for sparing.
Asking all is today's code with nobody spared. At the low rate that is what 0.6.0 does.

| members dead with the peer | 0 | 1 | 2 |
| --- | --- | --- | --- |
| in 5 s | 3, 3 | 3, 4 | 3, 4 |
| with 5% loss each way | **3, 11** | 52, 46 | 63, 51 |
| with 20% | 297, 251 | 502, 349 | 733, 552 |
| with another member dead, or 100 ms late | 3, 3 | **3, 13** | **4, 13** |
| in 150 ms | 121, 95 | 128, 67 | 139, 101 |
| with 5% loss each way | 161, 145 | 225, 220 | 345, 257 |
| with 20% | 308, 271 | 502, 465 | 752, 698 |
| with another member 100 ms late | 129, 108 | **139, 188** | **155, 221** |
| with another member dead | 128, 108 | **139, 174** | **155, 198** |

The bold cells are the price. A second fault costs about 10 ms, and in a wave a second wait in the queue. With 5% loss and no dead member, no design that asks fewer can match seven first tries. Exactly four had 21 ms there.

## What the spared miss

- **The decision** reaches them as before. A promote's is held, and an attach releases it only to the members that it asks. The others get both decisions in one packet, so catching up takes no datagram more.
- **A reader or repair** that comes before the decision needs all four voters to see that the slot is decided. Otherwise it finishes the slot, in one more round trip.
- **A watch** needs the notices of all four voters. If one is lost, it reads the volume after 250 ms.

## What failed

**Our first version spared nobody in the second phase.** Closing the first phase erased the note that it had spared anyone. A run on real processes did not show that, and the first scripted test did.
