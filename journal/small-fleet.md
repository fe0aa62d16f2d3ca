# Healing and failovers on 66 machines

## The questions

Rejoining, refill, the window on repair and "ask four" were all built and timed on one machine. There a power cut is a killed process, a cut is our own filter, and a datagram is never late.
Four questions need real machines. About 66 are the fewest that give each zone several racks at the full fleet's density of 5,000 seats a node and three nodes a machine.

1. After a zone's real power cut, with one machine dead and one wiped, do writes commit within 15 s of the start, and are cells whole within 30 s? Under 0.5.0 they were whole after 125 s.
2. A promote now asks only some members first. Does its p99 in `waves` stay under 40 ms on a network with jitter? Under 0.5.0 it was 23 to 47 ms.
3. Are all promotes granted when a whole zone is cut off? That has never been played on real machines.
4. Does every write that reaches a majority commit during one-sided and partial cuts by a firewall?

What this run finds should be mended before a run on 1,000 machines, which costs fifteen times as much.
