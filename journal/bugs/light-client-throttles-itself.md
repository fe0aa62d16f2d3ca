# A client with a light load throttled itself

**Found by** a model that measured [a zone's power cut](../seat-by-seat.md#on-real-processes).

**How it showed.** Starting and rejoining filled the nodes' cores. One client sent 20 writes a second. It refused nearly all of them as overloaded for 8 s, with hints of up to 20 s.

**Cause.** The nodes reported their wait for a core as a queue, and the client went down to one round at a time. That shortens only a queue that callers have made. Its backlog then looked like a flood, and it booked retries at that slow pace.

**Fix.** A node that gets under 200 requests a second from callers, and has no backlog on its disk, marks its delay as not their doing. After four such replies in a row, a client keeps up to 64 rounds under way. If callers then ask more, the mark goes.
The mark is a longer spelling of the reply's priority, which callers of 0.7.0 read as before.

| option | verdict |
| --- | --- |
| A floor for every window | Not tried. In `OverloadTest`, 3,000 clients at 17 reads a second each are a tenfold flood, so a client's own rate cannot tell the cases apart |
| A cap on hints | Not tried. The writes would still be refused, and a real flood needs its retries spread out |
| Report no delay | Not tried. Callers would repeat requests that are only waiting |
| **The node says whose queue it is** | Chosen |

**A mistake on the way.** At first nodes set the mark during repair too. With five deaths 3.3 s apart on starved cores, 10 of 100 seeds then lost cells, against 3 without the mark. So a node sets no mark while it has cells to mend, or gives way to a refill. With that rule, 13 of 300 seeds lose cells, against 9 of 300 with no mark at all.

**Long hints during repair.** With no mark, a light client took its backlog for a flood, and booked retries by a pace that lasts only as long as the mending. Such a node now sets a second mark: callers ask little, but must hold back.
A client then refuses as before, with hints of 0.25 to 0.5 s. Its retries cost no packet, as its window is the same. Holding back only for cells that lack two members was not tried, since showing that it loses no more cells takes many hundreds of seeds.

**Cost.** One or two more bytes in such replies.

**Open.** While nodes mend cells, a client still holds back, and refuses about 370 of 400 simulated writes. Above 200 requests a second its hints can still reach 20 s. The rest was checked only in simulation.

**Test.** `OverloadTest.aLightLoadIsNotHeldBackByQueuesOfOtherWork`, `butAFloodOnSuchNodesIs` and `aLightLoadThatGivesWayToMendingIsNotSentAwayForLong`. `norWhileThoseNodesMendCells` is an expected failure.
