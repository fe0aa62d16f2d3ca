# Placement

## The problem

A cell is useful only if the storage servers that need it reach four members, at a moment when the network is broken.
The aim: 99.9% of pairs that can still talk when a rack or zone is cut off, 99% under messier cuts, and a surviving copy
must never lose its majority with its peer's rack. It also has to work on clusters where most racks have one node or none.

## Policies

All were scored by `PlacementScoreTest`, on the fleet and faults that are described [below](#scores). The numbers in a name
are members in the primary's rack, in the secondary's, and elsewhere in the primary's zone. The rivals are naive on
purpose: they draw the remaining members at random, and treat copies in two zones like any others.

| Policy | Zone cut off | Zone split | One-way | Random links | Rack dies | 3 racks die | Zone dies |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Anywhere | 62.35 | 67.07 | 90.64 | 78.87 | 100 | 99.98 | 82.17 |
| Zone only | 100 | 91.88 | 90.68 | 79.35 | 99.97 | 98.88 | 49.87 |
| 1+1+5 | 100 | 96.76 | 97.22 | 93.39 | 99.87 | 97.78 | 49.87 |
| 3+3+1 | 100 | 100 | 100 | 100 | 95.92 | 87.33 | 49.87 |
| 2+2+3, and a third zone for copies in two | 100 | 100 | 100 | 100 | 100 | 98.52 | 100 |

2+2+3 is the smallest shape in which the two copies' racks hold a majority by themselves, which is why it cannot lose a
cut that leaves them connected. 3+3+1 has room to spare under cuts (100 against 99.64 in a split zone with 1% of nodes
down), and pays for it in the case that matters most: when a rack dies with 1% of nodes down it serves 91.95% of
survivors, against 99.88%. Part of that gap is the rival's last member landing in a copy's rack.

Random placement wins one column: three racks dying at once rarely take four members of a scattered cell. We accept
98.52 there. A rack cut off tells the policies apart hardly at all (99.91 at worst), since the pairs that can still talk
are nearly all outside it.

## One cost function, not a list of cases

A case for each kind of pair, each with fallbacks for small clusters, was considered and not written: the fallbacks
interact (a zone of five nodes, in two racks, on one machine). Each rule instead charges for a member in its own bits of
one number, and charges never fall as a rack, zone or machine fills. For nested domains, greedy choice is then optimal.
A test checks that against every set of seven on 1,000 random small clusters. Where machines span racks, greedy choice
is not proven optimal.

Repair is the same loop started from the survivors, so replacing a dead node gives exactly the cell that would have been
placed without it, and no second move follows. For that reason a replacement is not tied to the dead node's rack unless
it is a copy's rack: only those counts protect the copies.

## Hashing, not load reports

Ties go to the highest hash of cell and node. Choosing the least loaded node would need reports, and two members would
pick differently and fight over a cell. Hashing is even enough: on 2,772 equal nodes, 2,000,000 cells gave 4,793 to 5,301
seats a node. On the uneven fleet the worst node holds 1.176 times its rack's mean.

The hash is taken over all nodes of the candidate racks, and not first over racks, so that an added node moves no seat
between old nodes. The guess was 1 to 2 µs a cell. It measured 2.9 µs on 36 nodes, 3.6 on 132 and 4.9 on 2,800 (one core
of a shared AMD EPYC, 2,000,000 cells), and was left there: that is 10 s of one core for a whole fleet's volumes.

## Scores

The percentage of copies that reach a majority. The five cuts count pairs that can still talk. The three deaths count
copies whose peer died. The fleet has 2,800 nodes, three to a machine, in 3 zones of 22 racks of 10 to 75 nodes. Of the
20,000 volumes, 80% have their copies in two racks of a zone, 15% in two zones and 5% in one rack. Each fault is drawn
100 times.

| Placement | Rack cut off | Zone cut off | Zone split | One-way | Random links | Rack dies | 3 racks of a zone die | Zone dies |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **Tidepool** | 99.99 | 100 | 99.75 | 99.87 | 99.63 | 100 | 98.49 | 100 |
| Without [quotas for small racks](shares.md) | 100 | 100 | 100 | 100 | 100 | 100 | 98.52 | 100 |
| Anywhere, at random | 99.92 | 62.35 | 67.07 | 90.64 | 78.87 | 100 | 99.98 | 82.17 |
| In the primary's zone, at random | 99.91 | 100 | 91.88 | 90.68 | 79.35 | 99.97 | 98.88 | 49.87 |
| Tidepool, with 1% of nodes also down | 99.99 | 99.78 | 99.37 | 99.75 | 99.36 | 99.88 | 97.59 | 99.91 |
| Tidepool on 132 nodes (2 a rack) | 99.92 | 100 | 99.59 | 99.79 | 99.54 | 100 | 98.70 | 100 |
| Tidepool on 36 nodes (30 racks have none) | 99.92 | 100 | 93.36 | 93.66 | 86.87 | 100 | 100 | 100 |

*Zone split*: each half hears only itself. *One-way*: a third of the racks cannot send to another third. *Random links*:
each direction between two racks is dead with a chance of 1 in 5.

With 2,000,000 volumes on that fleet, no node holds more than 1.06 times the mean of its rack. Between racks the load
follows the volumes, not the nodes: nodes hold from 3,570 to 8,284 seats, the most in the smallest racks. Give racks
nodes in proportion to their storage servers, and at least 2 each (4 if both copies may share a rack).

`mvn -pl protocol test -Dtest=PlacementScoreTest` prints these figures, and fails if a threshold is missed.

## The rules in full, as of 0.9.0

### Clusters that are too small for that

A cluster needs 7 nodes, in any arrangement. These rules apply in order: no rule is bent to suit a later one.

1. No rack holds a majority, except the rack that holds both copies. If one must, it is a rack with no copy.
2. No zone holds a majority, except the zone that holds every copy.
3. No machine holds a majority.
4. The copies' zones hold at least 4 members.
5. Each copy's rack holds 2 members, or 4 if it has both copies.
6. No rack holds a third member beyond that.
7. The rest stay in the copies' zone, or go to a third zone if the copies are in two.
8. Members are on different machines.
9. Members are in different racks.

Among equally good nodes, the one whose hash with the cell's id is highest wins (rendezvous hashing). So an added node
attracts only its own share, and a dead node's seats scatter over all the nodes that could take them.

### Small zones, racks and machines

A node's share is the mean number of seats on a node. Rules 4 to 9 would send far more to a place with few nodes, such as the first machine of a new zone or a rack that is being drained.
So a zone, rack or machine with under about half the usable nodes of its peers gets seats in proportion to its nodes, up to twice their share. Some volumes in such a place then have fewer members nearby.
A small zone or rack with equally few storage servers keeps its cells.

Rules 1 to 3 override that limit, but rule 2 gives no node more than ten times its share. So a third zone that only breaks ties needs one node for every 70 in the cluster.
Zones whose names differ only in case count as one.
