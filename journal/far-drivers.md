# Far drivers

## The problem

On full simulated cores, [five deaths 4 s apart](deaths-in-a-row.md) still lost a few cells on 4 seeds of 60. The traces showed two causes.

- The driver of a lost cell was in the dead nodes' zone, and died next. Often its stand-in did too.
- Each of 20 drivers sent each phase to all its peers, so a batch had only 9 steps. Messages were about two thirds of a swap's cost, and the cores were 70% busy before any death.

## The rule

A cell with a dead member is driven from a zone that has none of its dead. Among such members the lowest id goes first, in every cell, so a few nodes drive most cells and fill their batches.
The other members follow in the order that the cell's id gives. A driver's pauses shrink with its share of the work, so all drivers together keep the same pace.

Members must agree on the line, so the rule begins at level 5. It changes nothing for a cell that lies in one zone, until its first swap brings in an outsider.

## What each part gains

These are seeds that lost cells, and the cells lost, of 4,000 in each seed. In the second column half of the seeds take their victims from any zone. The pauses were still the old ones.

| variant | 3.3 s apart, 12 seeds | 2.8 s apart, 20 seeds |
| --- | --- | --- |
| As before | 7; 82 | 16; 944 |
| Far members first, each cell in its own order | 5; 87 | |
| **Far members first, in one order** | 1; 1 | 2; 9 |
| The same in two orders, to share the work | | 7; 65 |
| The near members in one order too | | 11; 1,350 |
| As before, but no rest before a pass, and no spread for cells at risk | 5; 94 | |
| As before, but a stand-in bids above those ahead of it | 7; 74 | |
| The chosen rule with most of those last two | 0; 0 | 2; 8 |

We had expected the waits in the traces to matter, and they did not. Few drivers had [failed before](deaths-in-a-row.md#what-failed), and the fifth row shows why: a victim then takes most of the work with it.
The same can happen here if the next death is the first far driver's. Its cells then wait for their stand-ins.

## What it costs

Eighteen simulated nodes serve 1,600 requests a second, in a storm. The ranges are of five seeds, and the last column is of one.

| | 5,000 seats are whole after, s | clients' p99, times the calm one | two deaths of 7,800 seats: s; times |
| --- | --- | --- | --- |
| As before | 7.75 to 8 | 3.9 to 5.0 | 13.75; 31 |
| Far drivers | 10 to 11.75 | 3.1 to 3.6 | 21; 38 |
| **And pauses by share** | 8.25 to 9.25 | 3.4 to 4.8 | 17.75; 42 |
| And groups of 128 | 8 to 8.75 | 3.7 to 4.7 | 17.75; 40 |

So repair in a storm is slower, above all after two deaths. We took that, since a lost cell is worse.

## Fresh seeds

These were first run on the finished code. Half of them take their victims from any zone.

| deaths apart | seeds | that lost cells | cells |
| --- | --- | --- | --- |
| 4 s | 60 | 0 | 0 |
| 3 s | 30 | 5 | 27 |

At 2.5 s, before the pauses changed, all of six seeds lost cells, from 1 to 174. A death takes 2 to 3.5 s to find on such cores. So the aim that no cell is lost which had a quorum for 2 s is **missed**.

One run of `six-deaths` at 2,000,000 volumes on 32 cores, with seed 4101 and the old pauses, answered and verified every call. The first three deaths' 350,000 swaps ended about 15 s before the fourth death.
No look, 3 s apart, found a cell with under five members, and none was short at the end.

The rule does nothing within one zone. There `NeglectTest`'s wiped and slow rack takes 187 to 360 s to be whole on 12 seeds, and three of them exceed the test's 300 s.
The four slowest runs include all in which three or four nodes were taken for silent, and made about 15,000 swaps where the others made 8,000 to 11,500.

## Details as of 0.7.0

The cell's id picks the proposer from among the healthy members. After a death, the proposer is the member with the lowest id outside the dead nodes' zones, if there is such a member.
If that member does not mend the cell, the others step in one after another, 2 s apart. They wait longer while they are busy themselves. If two members are dead, the first to step in waits only 1 s.

When two proposers meet, the one with the lower ballot gives way. A proposer that cannot reach a member while it mends a cell sends its messages through a third node.
