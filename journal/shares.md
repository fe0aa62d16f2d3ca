# Small zones, racks and machines

## The problem

The rules of placement treat all places alike. A zone of one node was offered as many seats of each cell as a zone of 900.
One real node with a mistyped zone took a seat in all 2,064 cells of its cluster. A drain, or a zone that is built one machine at a time, passes through the same states.

These are the seats of the busiest node on the workloads' fleet of 2,800 nodes, whose median is 4,000 to 5,000. They were computed from a twentieth of its 2,000,000 volumes, with no node running.

| state | seats before | now | of 4,096 shards, before | now |
| --- | --- | --- | --- | --- |
| the whole fleet | 6,100 | 6,100 | 24 | 24 |
| one more node, with a mistyped zone | 6,100 | 6,100 | 4,096 | 24 |
| one rack is down to one machine | 50,820 | 6,100 | 24 | 24 |
| the third zone has one machine and no volumes | 201,640 | 7,540 | 4,096 | 155 |

## Options

| option | verdict |
| --- | --- |
| Nodes report their load, and full ones are passed over | Two members would plan differently, and fight over a cell. Not built |
| Weigh every place by its nodes | It would move seats in every cluster at the upgrade, to no gain. Not built |
| Give a quota only to places under about half the size of their peers | Chosen. A test requires that a fleet with no such place is placed as by 0.6.0 |

A quota is a fraction of seats, which each cell rounds by its own hash. So it is still a pure function, and it changes gradually as a place grows. Going over it is one more cost, just below the rules against a majority.
It goes by the usable nodes, since a drained rack is small too. The comparisons that decide whether a cell may leave silent members behind ignore it, or half a silent rack would start moves.

## Wrong guesses

**Nodes alone say what is small.** They do not. A small zone with as few storage servers has few volumes, and a quota would send their majorities to other zones. So few servers lift the quota.
Many servers do not lower it: a cluster with all its volumes in two racks would then lose its nearness. `status` names the nodes that this overloads.

**Limiting the lesser rules is enough.** With two zones and one stray node, the rule against a majority in a zone still gave that node a seat in every cell that spans the zones.
That is right for a small cluster with a tie-breaker, and 40 times its share on the fleet. That rule now stops at ten shares, the most that a node is built for. One tie-breaker thus serves up to 70 nodes in full.
It is why the last row has 155 shards. A zone that differs only in case is no tie-breaker, so placement takes the two for one.

**One lottery serves everywhere.** A small rack that is let into a tenth of the cells must still win its seat by the hash, so its nodes would get a tenth of their share.
Where the hash decides, a node of a small place instead keeps the cells that it hashes highest with.

**The seats that a quota turns away can go anywhere.** No rule kept them from a majority in a zone with no copy, since the copies' zones had always taken four. So the death of another zone stopped volumes of a small one.
A model that tested the change placed 199,050 cells in random layouts, and 1,324 had such a majority where 0.6.0 gave none. A fourth seat there now costs as much as in a copy's zone, which leaves 38. The one that we read had met the limit of ten shares.
None of those cells moved without end once it had lost a copy.

## The price

Some volumes of a small rack have one member beside that copy, or none. The scored fleet has racks of 10 to 75 nodes with equal volumes.
Its busiest node fell from 16,846 seats to 8,284. In return, 99.75% of its connected pairs reach a majority in a split zone, and 99.63% under random cuts, where all did.

## Servers that move

Nodes looked for moves only when nodes changed, so a corrected server waited up to six hours for the scrub. A change of servers now starts the same timer.
It does not restart a running one, so a fleet that adds a server every second still moves its cells.
