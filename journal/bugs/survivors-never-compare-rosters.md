# Four rebooted members waited by chance for the standing vouch

**Found by** the simulator, in a sweep of whole fleets.

**How it showed.** After a power cut, four of nine nodes came back under the standing vouch. Five seconds later one still did not count in full, so its cells could not commit.

**Cause.** The vouch applies once a node has been level with the rosters of three peers. It compared with the three nodes that it watches, and with a random one every five seconds. A node that reaches under half of the cluster takes itself for cut off and calls nobody dead. So it went on watching dead neighbours, and met the living only by the random draw.

**Fix.** From 1.5 s after its start, a node whose roster is not yet current pulls from each peer in turn (`gossip/Canvass`).

**Cost.** Up to ten small requests a second from such a node.

**Test.** `RebootTest.theStandingVouchSoonAppliesToFourMembersAmongManyDeadNodes`.
