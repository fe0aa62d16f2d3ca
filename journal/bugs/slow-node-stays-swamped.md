# A slow node that quorums need stayed swamped

**Found by** a model that wrote `StarvationTest`. The test's node was then made five times faster, which hid the bug.

**How it showed.** The node takes 5 ms for a message, and clients keep it half busy. Another member reboots. Its catching up pushed the slow node's queue to 2 s, where it stayed.

**Cause.** The wait was in the node's socket, which no reply reported. Callers took their requests for lost and repeated them. Repair added dozens of rounds at once, each with its own repeats.

**Fix.** A node whose timers were 40 ms late twice in a row adds that to the delay that its replies report. Callers already repeat less for such a delay, and single calls now do too. A large request is first repeated after 160 ms, not 40.
`RoundGate` lets a node run four of repair's reads and four contended swaps at a time, and one of each if a member is swamped.

These are simulated runs on 4 to 8 seeds, for the minute after the reboot. Clients ask 1,200 times, and 2,000 cells need renewal.

| option | unanswered | cells renewed |
| --- | --- | --- |
| As it was (one seed) | 410 | 2 |
| The node reports its average lateness | 50 to 236 | 2 to 550 |
| Also, chores pass over cells with a swamped member (not kept) | 0 to 260 | 130 to 776 |
| It reports its last two samples, and four rounds run at a time | 25 to 223 | 713 to 920 |
| No such limit, but one round at a time with a swamped member | 0 to 119 | 81 to 1,471 |
| **Both** | 0 to 12 | 1,025 to 1,705 |

**Still open.** The node recovers, but is swamped again and again while renewal lasts. Clients then wait 3 to 10 s, and on half of the seeds a few get no answer. The simulated core has no lanes, so a real node should do better. We have not shown that.

**Cost.** A swap that meets a client's vote in a cell with a swamped member may wait 2 s for its next try, even if the cell has no slack. Clients take a node that is short of CPU for a crowded one, and hold back their other work. Nodes of 0.5.0 do not report their lateness.

**Test.** `StarvationTest.aNeededNodeThatIsSwampedRecovers`, whose last check is an expected failure.
