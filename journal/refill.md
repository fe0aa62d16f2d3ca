# Refilling a wiped node

## The problem

A node that lost its disk got each of its seats back by a swap, which costs about 32 datagrams and 3.8 ms of CPU across the cluster. For 5,000 seats
that is 19 s of CPU. With 12 nodes on four busy cores, 0.6.0 lost cells when a disk was wiped every 6 s. The data is 230 bytes a seat, and six other nodes have it.

## The design

1. **Survey.** The node asks every other node for the cells that name a seat of its earlier disk. That changes nothing.
2. **Claim.** Where a quorum of partners has listed a cell, they sync a *fill* and answer as they would a read. One of them sends the state.
3. **Seat.** Once those answers are a quorum without the node, it stores the state, the highest promise and vote, and the boots and fills that they know. It then votes, but in no light ballot.
4. **News.** It tells its partners, so that their counts of slack are right. No vote depends on that.

Replies name the fills that their member knows, and a tally drops a reply of an earlier fill. Any quorum has one of the four partners. Either that one names
the fill, which voids what the lost disk said, or it answered first, and the node has fetched that answer. Repair then swaps the seat as before.

A model that reviewed the first design found five holes. Each has a test in `RefillStoriesTest` or `RefillTest`.

| hole | rule |
| --- | --- |
| The real disks of two refilled nodes are mounted again, draw higher boots, and grant a rival | A fill outranks every boot of the disk that granted the seat |
| Four wiped nodes copy from three survivors, which hides a lost cell | Nothing is claimed without a quorum of partners, and nothing is stored without their answers |
| A list trusts a node that cannot know all its cells | The roster goes on calling the old incarnation lost, and lists count no refilled seat |
| A swap brings a newcomer that knows no fill, and it makes a quorum with two paused originals | A fill ends with its generation |
| Refilled pointers undo the clean-up | Only members that vote list a cell, and only a node that has lost its disk asks |

The review proposed that offers carry the fills. Ending them is simpler, since the swap that ends them also renews those seats. The price is that a swap
may leave out no refilled seat that its driver knows of (`Plan.needed`). A node whose fill it did not know refills again.

**Callers of 0.6.0** read no fills. Showing them a doubted standing, as after a reboot, breaks in the model once an old disk joins in. So a member that knows
a fill refuses them in that cell, with an answer that leaves their result unknown, and the refusal puts the cell's swap first.

## A model's independent check

A model that wrote none of it read the code of rejoining and refill against `rejoin.pml`, and then wrote `DiskShuffleTest`. There each node of one cell keeps
several disks (real, empty, and for one node cloned) and starts on any of them, amid cuts. In 450 seeds, 2,255 writes were confirmed, and no read or decided state contradicted one.
It found two ways to get no answer. Both are fixed, with tests in `RefillTest`.

- **An original was silenced unseen.** Partners named no boots for a cell with a fill, so it never heard of its clone's. Tallies dropped it though it held a seat, and no vouch helped. Two of 150 seeds ended so.
- **Stopping repair stopped failovers of 0.6.0** in cells that had been refilled before. Their swap now runs all the same.

Twelve real nodes took 37,439 tries in 200 s, amid 4 old disks, 2 clones, 2 rounds of unmounted disks that returned, a wipe, 8 reboots and 10 cuts. All 235 volumes had a legal order.
The checker first rejected 72 of them, and 19 retries, until it was taught two documented changes: `unbar` may raise an epoch, and a retried refusal shows the current record.

A loss of disks can also come about by their return. In 109 of the 450 seeds fewer than four seats were left, as nodes ended on empty disks or on ones that a refill had superseded. The test does not judge whether 0.6.0 would have kept those cells.
Bars, lists, watches, clean-up and full members during a refill were checked by reading, and the first three by the real run. None was scripted.

**`/readyz` waits for the swap**, and not only for the refill. Until then old callers are turned away,
so stopping the next node is not yet as safe as before.

## The searches

[The model's page](../testing/model/README.md#rejoining-and-refill) has those that CI runs. These were also safe, with seven members:

| what happens, beside the originals | macros | states |
| --- | --- | ---: |
| A refill while all others reboot and lose light promises | `WIPES=1 CLONES=1 LIGHT ALL_REBOOT` | 154,808 |
| Two refills, a swap and a read | `WIPES=2 CLONES=3 SWAP READ` | 107,917 |
| Two refills, with one caller of 0.6.0; with two | `WIPES=2 CLONES=3 OLD_CALLERS=1`; `=3` | 200,067; 74,739 |
| Three refills | `WIPES=3 CLONES=7 TWICE=0` | 75,105,597 |

The last took 631 s. It stored hashes of states (`-DHC4`), and `TWICE` prunes by an argument, so it is weaker than the others. Without `TWICE` no search was finished.
The model has one slot, and no witnesses, bars or liveness.

Twenty-two rules were each taken out of the Java in turn, and a scripted test failed for each. One had no such test at first: that against an overtaken claim.

## Wipes on real processes

These runs came before [the right of way](wipes-in-a-row.md), which met the goal.

Twelve nodes hold 8,500 volumes, or 5,000 seats each, and serve 2,000 operations a second. Nodes and clients share four cores, and fill about 3.5 of them
before any fault. Eight nodes are killed, emptied and started in turn, and then every volume is read back. No answer was wrong in any run that did so.

| seconds between wipes | result |
| --- | --- |
| 6, where 0.6.0 lost cells | None lost, every operation answered, whole after 26 s. One run |
| 4 | The same, whole after 23 s. One run, on the cluster that the first had warmed |
| 3 | Every volume was read back, but `status` called one cell lost, and counted four cells too many. That was not traced. One run, likewise |
| 2, **the goal** | **Missed.** Four runs on successive builds left 3,406, 4,751, 4,751 and 4,717 volumes unanswered |
| 2, with the clients on four more cores | 2,923 unanswered. One run |
| until `/readyz` passes, which took 11 to 18 | None lost, and every operation answered within a second. One run |

At 2 s a node must have refilled 6 s after its death, when the fourth member of some of its cells dies. Its loop gets about a sixth of a core.

| stage | seconds, typically | CPU of its loop |
| --- | --- | --- |
| from the kill until it listens | 1 to 4 | 0.2 to 0.4 s with the next |
| the roster, and the check for a twin | 0.3 to 1.3 | |
| survey | 0.6 to 1.9 | 0.2 to 0.3 s |
| claims for 4,000 seats | 2 to 4 | 0.5 to 0.7 s |

The machine was shared, and the same code took from 0.2 to 1.1 s of CPU to reach its survey. That hid any small gain, so the following were judged by stages, in single runs.

| change | what it gained |
| --- | --- |
| Repair waits for a refill | No difference could be measured. It is kept for cells that lack only that seat, where a swap would only undo the work. Holding cells at risk too saved none that could be told from noise, and breaks `NeglectTest` |
| A partner keeps its place in the window | The node's own late loop had shrunk the window to 9 requests a beat |
| Cells with the least slack go first, and only four partners are asked | Not measured apart |
| A stalled cell asks its other partners | Before, a cell whose supplier died waited 5 to 9 s for the next round |
| The first pull of the roster asks for 15 pages at once | From its settings to the survey took 0.4 to 3.5 s, and now 0.02 to 0.6 |
| The gateway starts later, and the node ignores clients while it refills | Nothing. Dropped |
| All nodes refuse ordinary requests during a refill | Nothing, as the clients' retries kept the cores full. Dropped |

Holding swaps back was not enough, and nor was moving the clients away. The two were not tried together. A node that finds no data folder at all also rehearses for some
seconds before it listens, since it takes itself for new.

Refill does nothing for nodes that stay dead, so `CrowdingTest`'s deaths 4 s apart still lose cells, 642 of 4,000.

## Chaos

`tidepool workload chaos DIR --seed 90417 --nodes 15 --duration-ms 900000` has 20,000 volumes and 303,584 operations, with 26 empty and 15 old disks.
Each build played it once, on four cores of a shared machine. `verify` passed every run. The first and last ran mostly side by side.

| build | operations that failed | cells without a quorum at the end, of 20,064 |
| --- | ---: | ---: |
| 0.6.0 | 97,765 | 19,976 |
| refill, before the window on repair and cheaper syncs | 245,619 | 17,034 |
| with those | 12,290 | 3,202 |
| with bounded surveys, and the quicker roster | 952 | 389 |

**The first refill did harm here.** Its cluster collapsed after one minute, and that of 0.6.0 after ten. In the third run, surveys took 26% of the loops that were profiled.
Every repeat of a request made a pass over the partner's rows, and every seat that was gained or lost began another round at once. Now a partner keeps its page
for repeats, and the pause between rounds doubles up to 16 s, whatever they gain.

The goal was to lose no cell that had had a quorum for 2 s. The 389 were [traced later](chaos-losses.md). Over the first two minutes 0.6.0 also kept more cells whole.
