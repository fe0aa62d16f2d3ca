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

**The second fix.** The node then recovered, but was swamped again and again while renewal lasted. We counted its messages by method, and traced the slow operations. There were three causes:

- Repair's look-ups in the catalog took up to two thirds of its time. They now go to a swamped node last.
- Repair repeated requests that carried a shard's whole state, up to three times a second each. A large one is now repeated to a swamped member only after 1 s.
- A client took an accept for stuck after 0.5 s, and began again at the back of the queue. It now also allows twice the wait that the awaited members report.

On 8 seeds every request is now answered, and clients' p99 is 0.7 to 2.1 s, where it was 3 to 10. Smaller batches of steps for a swamped node made no difference, and were not kept.
On real processes, with a needed node that ran 5% of the time, one run each gave a longest wait of 3.5 s before and 1.5 s after. Both answered every call, and the machine was busy.

**The third fix.** After other changes the p99 was 1.3 to 5.3 s. A model logged each message that the slow node heard. The long queues that it traced began with four or five copies of a shard's state, at 250 ms each.

- The scrub published each renewal, so every shard was written once a second, and the slow node was always behind in them. Beside a swamped member it now publishes only a change of nodes.
- A shard's swap named the slot that its driver knew when it began, though the step might wait for seconds. It now names the one that the driver holds when the step is sent.
- The scrub's reads competed with the swaps. A cell with a swamped member is now mended first.

| build, simulated | seeds | p99 | over 3 s |
| --- | --- | --- | --- |
| As it was | 12 | 1.3 to 5.3 s | 3 |
| Repair's look-ups hedge later (not kept) | 12 | 1.1 to 4.1 s | 2 |
| A swamped member is asked again before it is sent a large state (not kept) | 12 | 1.5 to 5.3 s | 2 |
| The first change alone | 12 | 1.0 to 2.5 s | 0 |
| **All three** | 18 | 0.9 to 2.1 s, and 2.7 on seed 7 | 0 |

This fix was not measured on real processes.

**The fourth fix.** Rests spare a slow member the steps of others, but it drove its own share of the swaps too, at several times a member's cost. Now a node that is late with its own steps starts one group in 32 s, and its stand-ins take the cells.

| build, simulated | seeds | p99 |
| --- | --- | --- |
| As it was | 8 | 1.4 to 4.0 s |
| No look-up after a failed swap beside a slow member; rivals awaited for 10 s; smaller batches (none kept) | 8 each | up to 1.8; 1.7; 2.6 s |
| The slow node never drives, which would stop repair if all were slow (not kept) | 8 | 0.2 to 0.8 s |
| It starts a group every 8 s (not kept) | 16 | 0.4 to 4.1 s |
| Every 32 s, unless another node is swamped too | 16 | 0.5 to 1.3 s |
| **Every 32 s, unless half of the nodes are** | 8 | 0.7 to 1.3 s |

With a whole rack that is slow and wiped, as in `NeglectTest`, five of six seeds were whole in 170 to 260 s. One was not in 300, as its nodes kept being taken for dead.
A slow node's own clean-up waits for those groups too. This fix was not measured on real processes either.

**What is left** is a cost, which the manual states: every call is answered, within 3 s. The test also asks for a p99 under 1 s while the node rejoins, and had an expected failure that asked the same during the renewal. All seeds meet it while the rebooted node [rejoins](../rejoining.md), and the unhurried renewal gives 13 to 14 ms.
That is only because five members then count in full, so quorums do without the slow one. The test therefore kills a third node, which makes the slow one needed and starts the renewal.
A slow node that drives a shard whose last decision is still in its socket gets the state from four members, as on seed 7. The simulated core has no lanes.

**Cost.** A swap that meets a client's vote in a cell with a swamped member may wait 2 s for its next try. A cell with no slack waits only [for others like it](disks-die-faster-than-repair.md). Clients take a node that is short of CPU for a crowded one, and hold back their other work. An accept that really is stuck is given up later in a queue. Nodes of 0.5.0 do not report their lateness.
An entry's generation may lag for another scrub. A node's scrub pauses while 256 of its cells wait for mending beside a swamped member.

**Test.** `StarvationTest.aNeededNodeThatIsSwampedRecovers` and `andOnOtherSeeds`. Seeds 1, 2 and 6 failed without the third fix.

**Checked** by a model that wrote none of it. The limits, load and seeds are as before. The check for 1 s now runs on all eight seeds, after the checks that must pass.

**Back in part in 0.9.0.** Through leaders, clients wait 3 to 10 s while that node renews, which only cells with no anchor do. That part of the test is [an expected failure](../the-collapse.md#the-tests).
