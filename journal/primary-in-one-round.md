# One round trip for the primary's promote

**It is not shipped.** The secondary's promote takes one round trip, and the primary's two. With [four members working](ask-four.md), a storm thus needs 12 datagrams for a promote, where 8 is the least.

## Why the primary has a first phase

Any four members can decide a takeover with no first phase. So before the primary's value gets even one vote, four members must have promised not to.
Otherwise a later round may hear two votes for each value, and cannot tell which of them the three silent members decided. Every shortcut must therefore narrow who can decide a takeover.

| design | what it costs |
| --- | --- |
| **An anchor.** One seat outside both racks votes for the first value that it gets, and the caller carries that vote to three more | 8 datagrams, but two trips and two syncs in a row, for the secondary too. A silent anchor needs a timer |
| **A fixed four.** Only the last four seats cast fast votes, for whichever copy asks first, and all four are needed. Any majority includes one of them | 8 datagrams in one trip. But placement puts only three seats outside the copies' racks |
| The three outside, and for each copy one seat in its own rack | Unsafe. The copies' racks are a majority, and can show one vote for each value |

## The fixed four

[A small model](../experiments/waves/fixed-four.pml) checks that a later round picks any value that the fast votes decided. The fixed four pass, in 18,173 states. Spin catches each of three planted faults:
the third design above, one other member that still votes for takeovers, and a refilled seat that casts a second fast vote. The model has one slot, and no swaps or credentials.

[A prototype](../experiments/waves/fixed-four.patch) has the messages and none of the guards. In the [paired waves](ask-four.md#on-real-processes) its answers were verified, but no two copies raced there.

| medians of five waves | datagrams | CPU for a promote, µs | p50, ms | p99, ms |
| --- | ---: | ---: | ---: | --- |
| two rounds for the primary | 16.1 | 432 | 93 | 190 (145 to 219) |
| the fixed four | 14.3 | 414 | 52 | 182 (57 to 238) |

We expected four datagrams fewer, and got two. Nobody can stand in for a slow one of the four, so bringing in the spared means a second round. Both rows still asked all the spared at once. A more patient caller might gain more, and was not tried.

## Why not

- **A fleet would gain nothing in a rack's storm.** With two nodes or more in a rack, the fourth seat dies with the rack for half of the volumes. Then both copies take two rounds, which is today's mean. The benchmark's racks have one node, which hides that.
- **The secondary's one round would need four particular members**, where any four do today.
- **Each cell's decided state would have to say which rule holds**, since one member with the old rule gives two primaries. That takes a write to every cell, in a form that clients of 0.6.0 carry unharmed.
- **A reader could no longer finish a takeover** by repeating its vote to the other three.
- A seat that has rejoined or been refilled could cast no fast vote until it is renewed.

The third and the last point hold for the anchor too. If placement ever puts four seats outside the copies' racks, the fixed four are worth another look.
