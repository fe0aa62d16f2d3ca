# A second fault at the peak of a storm

## The problem

With the primaries' rack dead, one more fault raised a storm's p99 from 6.5 ms to 62 or 82 for a death, 71 for a pause and 25 for a slow disk. With all racks up a death raised it only to 10.
The aim is twice the p99 without the fault, while a dead node's 5,000 seats are still replaced within 10 s.

Twelve nodes in four racks shared three cores, nine Java clients had a fourth, and a sync took 0.5 ms. A storm is 4,000 promotes in four waves of half a second, with the fault in the second.
We noted each promote's wait, and the nodes' CPU in each fifth of a second. That showed two causes.

## Every promote waited for the same member

With a rack dead, a promote [asks exactly four](ask-four.md) live members. If one of them fails, it turns to a spare after about 20 ms. Nothing remembered that, so half of all later promotes paid it.

| a client stops counting on a node | result |
| --- | --- |
| Once a promote has had to turn to a spare | Later waves were as quick as with no fault, and yet the p99 with a slow disk stayed at 25 ms. Over 1% of the promotes had begun before the first gave up |
| **Once it has been overdue with any promote for twice the usual time** | Chosen. It needs no timer, since the next promote looks |

Such a node is still asked, together with a spare. With no fault, nodes served 16,006 requests for 4,000 promotes. A server with only one promote gains nothing.

## Repair ran flat out across the next waves

Mending already let a crest pass, unless the cell was at risk. But beside a dead rack nearly every cell of the dead node lacks two or three members. So repair took all three cores for 2.5 s, just as the next two waves came.

| option | verdict |
| --- | --- |
| All cells at risk let crests pass | Not built. After two real deaths, a cell's safety is worth more than some milliseconds |
| Count a held member as healthy in a storm | Not built. The weakest cells would lose their place in the line, also after the storm |
| **Cells that are at risk only by a hold let crests pass, and are spread over 4 s** | Chosen. One cell with two real losses hurries its whole line |

Two smaller changes go with that. A stand-in's clock stands while its own line is spread out, or it would soon drive every cell a second time. And in a storm the third request begins a crest, not the 33rd.

**The price** is that those cells are whole 6.5 to 7.3 s after the death, and not after about 4.5 s. A further death in between stops the ones with four members until their rack returns.
A spread of 5.5 s with groups of 32 ended after 7.9 and 8.7 s, and gained nothing that we could tell from noise.

## Side by side

One build, without and with these changes, took three turns on a 32-core machine. Each row had four cores and a fresh cluster, which met one storm with no fault and then one with it. Every promote was granted, and no epoch went back.
Both sides already turned to a spare sooner than above, and [collected their heaps out of step](collections.md). The host withheld some CPU in the first two turns without, and in the first and last with.

| fault | p99 without, ms | with | over the storm with no fault: without | with | whole after, s |
| --- | --- | --- | --- | --- | --- |
| a rack, and a death | 81, 98, 78 | 15, 14, 18 | 8.5, 7.3, 10.1 | 1.1, 1.6, **2.2** | 6.9 to 7.4 |
| a rack, and a pause | 82, 94, 77 | 22, 13, 16 | 8.4, 4.1, 10.8 | 1.3, 1.7, 1.8 | 6.7 to 7.5 |
| a rack, and a slow disk | 12, 45, 19 | 8, 10, 10 | 1.4, 3.4, 1.7 | 0.4, 1.2, 1.5 | |
| a death | 10, 17, 12 | 18, 9, 11 | 1.1, 1.4, 2.1 | 1.8, 1.0, 1.5 | 8.6 to 9.6 |
| a pause | 10, 15, 9 | 16, 11, 16 | 1.2, 1.4, 1.2 | 1.2, 1.5, **2.01** | 6.7 to 8.6 |
| a slow disk | 10, 17, 9 | 18, 11, 9 | 1.2, 1.5, 1.0 | 1.9, 1.6, 1.4 | |

So two storms of 18 missed the aim. With no fault the p99 was 6 to 23 ms, which makes any one ratio rough. With all racks up nothing was gained. "Whole" is when the count of swaps stopped rising.
The third row is the client's change alone, as a slow disk starts no repair in that time. With only the first form of that change, a death beside a dead rack still gave 48 ms.

## Two deaths

The repair of [two deaths on full cores](bugs/storm-repair-slows-clients.md) still slows clients, and is meant to.
