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
