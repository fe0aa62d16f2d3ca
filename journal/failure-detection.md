# Telling a death from an outage

## The problem

A dead node should be repaired within seconds. A dead rack should not, since it usually returns, and moving its seats
would pull cells away from their copies. Both begin with one missed heartbeat. The cost for each node must not grow with
the cluster, and an idle node should hardly wake.

## The design

Each node pings one of its three successors every 400 ms, on a ring that interleaves zones, racks and machines. Silent
successors are passed over, so observers that die are replaced with no agreement. After 0.8 s without an answer, the
observer asks six witnesses, which try for another 0.8 s. It gives a diagnosis only if none got through and at least three
say so. Diagnoses travel in a second gossiped map, in memory only, and a node overrides a wrong one about itself.

Pushed heartbeats were rejected on reasoning: the sender and its observers would have to agree on who watches whom, just
when their views differ most. Heartbeats carry no incarnation or disk state of their own. A node gossips those when they
change, and the reply to a ping carries the digests that cover them.

## What failed

All of this is from simulation.

| rule left out | what happened |
| --- | --- |
| The observer also tries the suspect's neighbours, and says if they are silent too | Deaths in a rack are found up to 1.2 s apart, so the first look like single ones. At 300 nodes, a rack and then a zone dying had 65 nodes called down by some node. With the rule, none |
| Time spent cut off doesn't count towards the hold, and a cut-off observer never reports a lone death | With 24 random nodes of 72 cut off for over ten minutes, the small side called nodes of the large side down in 20 of 20 seeds. These two rules left 15 of 20 |
| An outage is not judged while it still spreads | The other 15. A node on the small side sometimes draws three witnesses from its own side, and acted on that about 5 s later, before the count showed that it was in the minority. Now 0 of 40 |
| A node that has spoken for itself has started | In 1 of 40 seeds, a node killed just after a slow restart of the cluster was not down in time: an observer that had not yet pinged it took it for one still starting. Now 0 of 100 |

I had guessed that six witnesses from consecutive ring positions would be enough to know the small side of any cut. They
are for cuts along zones, which the ring samples exactly. For ragged cuts they are only a sample, and the count of silent
nodes has to decide.

The time to learn of a dead zone was first over 3.5 s in 3 of 20 seeds at 72 nodes. Taking turns among subjects by index
could skip one as the set changed, and news was lost on dead peers. Both were changed at once (see [roster.md](roster.md)),
so I don't know each one's share. At 2,800 nodes it is still about 4 s, against 2 s for one node. That costs nothing, as
repair would hold back anyway.

A rack that was already held could pass for company. The observer's sample of the suspect's zone drew that rack's nodes, so
a lone death 10 s later was reported as part of an outage, and its repair waited 5 s more. That happened in 2 of 12 seeds at
18 nodes in six racks, and showed only when other changes shifted a test's seed. The sample of the zone now leaves out nodes
that have been silent for 2.5 s, and it happens in none of the 12. The sample of the suspect's own rack keeps them, since
a rack that goes node by node is one outage. A zone that loses two racks and then a node every 5 s is still held, as the
count of its failed nodes decides that: in 12 seeds, no node was called down.

## Starved machines

With ten or more nodes to a core, live nodes are found silent and come back, over and over. The detector was not made slower
for that, as a real death must still be found in 2 s. What a verdict costs was cut instead, and so was the load that
starves them: see [scale.md](scale.md).

## Known weaknesses

- A node that any witness can reach is up, even if most storage servers cannot reach it.
- A node that keeps failing and returning is never taken out for good, and each turn costs every node a pass.
- Holds are timed on each node's own clock, so a restarted node waits the full time again.
- A crawling disk is seen only while something waits for it. Once emptied, its node looks fit again after 10 s.

[Later figures](benchmark-history.md#gossip-and-failure-detection) are with the other past runs.
