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

## Two deaths

The repair of [two deaths on full cores](bugs/storm-repair-slows-clients.md) still slows clients, and is meant to.
