# Six members do not commit if three lost their network before their power

**Found by** a model that checked a record of clients' requests under faults. It is open.

**How it shows.** Three members are cut off for 3 s and then reboot on true disks, and a fourth is dead. A promote that reaches the six is not granted until the seventh returns or an operator vouches.

**Cause.** No witness heard the last ticks of the three, so they are suspect, and each adds one to the quorum. Renewal needs that quorum too.

| history | during the cut | the six answer | they wait |
| --- | --- | --- | --- |
| A | Nothing is written, and the disks are true | Right | Breaks the promise of an answer from a majority |
| B | The three disks are imaged. Those nodes and the seventh confirm a write, and the three come back on the images | Loses a confirmed write | Right |

The six have the same disks and get the same messages in both. So this is the wait of [four members](four-members-wait-for-vouch.md) again, for three old disks instead of one.

**Not built.** The three could count as unwitnessed, which needs five answers. That would answer in B too, and so widen the wrong answer from [two old disks](two-old-disks.md) to a case that is safe today.
A node could save that its ticks go unanswered. The image in B would say the same.
A node could stop voting while no witness answers, which rules out B. That breaks the promise that members need not reach each other, in a far commoner fault.

**Tests.** `RebootTest.sixMembersCommitThoughThreeLostTheirNetworkBeforeTheirPower` is A, and an expected failure. `countingThoseThreeWouldLoseAWrite` is B.

**An attempt to refute this** left it standing. A second model looked, on paper, for a trace of B's write.
Whatever the three save after the image goes back with it, and the other three hear nothing in either history. The gap between the last tick and the boot is the same if A's power fails at the moment of B's images.
The caller could carry the ticks to a witness before it confirms, but in B it reaches only those four members, which must commit alone.
So only the seventh member and that caller can tell. B does need three old disks in one cell, so waiting in A is a choice of safety over an answer.
