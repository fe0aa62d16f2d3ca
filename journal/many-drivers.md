# Many drivers, few cores

The throttles on this page were [replaced by batches and one pacer](cheap-repair.md).

## The problem

The first run at [full size](scale.md) showed three faults of repair that no small cluster had. A drain left no CPU for clients. After
a zone's power cut, the cells that needed all seven members were renewed last. And 2,660 cells stalled behind one slow machine.

They have one cause. Every throttle belonged to one driver and had a floor: 4 to 32 swaps under way, 16 a second for a drain.
Twelve nodes make that a trickle. 2,800 make it 11,000 to 90,000 swaps under way. Nor can a driver learn much about one member, since
it shares only a few cells with it, while that member is asked by a thousand drivers.

## Seeing it without the machines

The simulator gave CPU away, so it had never shown this. Now four nodes can share a simulated core, on which a message takes 0.5 ms
(`CrowdedPool` in core's tests). The old code showed all three faults at once, and 144 nodes were enough.

Our first model charged a timer as much as a message. Then a slow core was swamped by its own timers, and no cure could show.

## What was tried

These are single runs of an early model, at 360 nodes and 40,000 volumes, each row on top of the one before.

| option | a zone is rebooted: whole; cells that need all seven done | half a zone is drained: time; p90 wait for a core |
| --- | --- | --- |
| As it was | 42 s; last | 23 s; 94 ms |
| A pause that doubles on strain or failure, for each kind of chore | 55 s; not sooner | 36 s; 12 ms |
| One pause for all mending, and floors of the window that shrink with the cluster | 34 s; by 25 s | 50 s; 6 ms |
| **Background requests are first repeated after 160 ms, not 40** | 27 s; by 20 s | 37 s; 7 ms |

The first try failed because each of six kinds of mending had its own pause. When one paused, the next took its place.

None of that cured the slow machine. Its log showed why: once it was found silent, its cells were "in doubt", and those tries went on
asking it, so it never recovered. At 144 nodes, with one core four times slower:

| option | whole after, on three seeds |
| --- | --- |
| The rows above | not in 200 s (one seed) |
| Repair's rounds leave out silent members | 97 s, 153 s, not in 200 s |
| **And a driver rests for any starved member of a cell with no slack** | 83, 110, 99 s |

We had proposed two other cures, and built neither:

- **A back-off for each cell.** Up to seven members step in for a stalled cell, so the load would still grow with cells times drivers.
  A pause for each node, whose longest grows with the cluster, bounds it whatever the cells.
- **A rebooted node refuses offers for cells with slack.** A refusal costs a packet each way, as does a grant, and a cut that nobody
  has noticed would block those cells for good. The node reports a delay instead, in a field that older nodes already read.

## The pauses first slowed a second death

The independent check found that, in a simulation that told 240 nodes they were 2,800. Offers to the second node failed in a bunch
before its death was known, and seven failures took the pause to its longest. That is sized for all nodes, while a death is repaired by a few dozen.

| the second death 1.3, 1.6, 1.9, 2.3 s after the first | whole, s |
| --- | --- |
| No pauses (0.2.0) | 4.8, 4.6, 5.4, 6.3 |
| The first version | 6.8, 10.6, 11.9, 9.3 |
| **Failures that come together count once, news of a death clears them, and only renewals yield to strain** | 4.8, 4.6, 4.9, 5.3 |

The slow machine's case paid for it, going from 68 to 100 s up to 96 to 124 s. Counting strain once as well let the cells with slack
overtake again, so each strained swap still doubles. Clusters of up to 32 nodes now have no pauses: their windows are enough, and
there a pause would leave cores idle in the race against the next fault.

## The catalog was written once for each move

A shard is rewritten whole, 25 KB on seven disks, and moves gathered for 1 s. That shares a write among many moves only while shards
are few. With 4,096 shards and 5,000 moves a second, it is about one write a move. This is arithmetic, and was not profiled at that size.
Moves now gather for 4 ms a shard, which caps the cluster at 250 writes a second. A renewal changes no node, so it is not published.

The price is a catalog that is up to 20 s behind, which costs a redirect. It also widened [a race](drained-too-soon.md).

## Result

`RepairFigures`, on seeds 11 to 13. Old is 9dbcb4c, and new is b4fa15b. Each cell lists three seeds at 144 nodes and 12,000 volumes, and then one at 360 and 40,000.

| case | old | new |
| --- | --- | --- |
| A zone is rebooted: whole, s | 43, 46, 45; 122 | 27, 26, 26; 32 |
| Until under 1% of the cells lack a healthy majority, s | 39, 39, 39; 105 | 17, 18, 19; 19 |
| The same with one slow core elsewhere: whole, s | not in 200 | 124, 96, 121 |
| Half a zone is drained, s | 26, 23, 26; 56 | 28, 28, 27; 46 |
| Its p90 wait for a core, ms | 131, 136, 128; 192 | 14, 16, 23; 6 |

## Limits

- A core six times slower, which takes 330 messages a second for four nodes, still stalled its cells for 200 s. `vouch` remains the cure.
- The first swaps of a repair go out before any node has reported strain, so the p99 wait for a core is still about 400 ms after a reboot.
- At 96 nodes the floor of 250 swaps a second is most of what the cores can do, so the order of renewal improves little.
- A swap is still about 50 packets, and on virtual machines packets are most of its cost.
- Repair has one more throttle, and none went away.
