# A drain crawls when packets are lost on busy nodes

**Found by** a model that checked a record of requests under faults.

**How it showed.** Nine nodes on four full cores had 1,000 volumes, 500 failovers and 1,000 reads a second, and 15% loss. In two runs a drain had shed 52 of 819 replicas after about 160 s, and 41 of 816 after 140 s.
With no loss it ended in 74 s. Meanwhile `status` said that repair had nothing to mend.

**Cause.** In a storm a drain runs for 5 s in each 13.5, and is slowed by the fourth power of its node's lateness, so that failovers go first. That was mostly 100 to 1,000 times.
The draining node hands every cell over at that pace: at 200 times, the pauses for 800 cells come to 160 s of its turns. Three things add to that:

- A. The pause before a group of 64 cells starts anew with each turn, so a group goes only when the load dips or its lot is short.
- B. The stand-ins' clocks do not stop for a drain, so all seven members queue each cell.
- C. One failed swap sends a cell to the queue of those in doubt, which is ten times slower.

**Tried, and not kept.** For A, groups as small as a pause of 1 s pays for. For B, clocks that stand while drains are queued. For C, about eight tries at a drain's pace.
The real runs are single ones of 150 s on a busy machine, and the drain ended in none.

| build | real: swaps | real: seats left of about 830 | real: most tasks queued | simulated drain, 3 seeds |
| --- | --- | --- | --- | --- |
| As it is | 456 | 772 | 11,057 | 450 to 550 s |
| A | 656 | 756 | 9,898 | 250 to 350 s |
| A to C | 660 | 765 | 2,201 | 250 to 350 s |

So the pace itself is the limit, above all that of the hand-overs. A faster one would take time from failovers, and was not tried. With the same lateness and no loss, the simulated drain crawls too.

**Fix.** With [the window](../repair-window.md), load delays a group of a drain or of hand-overs by at most 2 s on average, and a failed swap stays in the drain's line. The simulated drain ends within 54 to 68 s on three seeds.

**Test.** `BusyDrainTest`. It feeds the nodes' load gauges the lateness that the real ones showed.
