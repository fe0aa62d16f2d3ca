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
| Refilled pointers undo the clean-up | Only members that vote list a cell, and only a node that started empty asks |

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
