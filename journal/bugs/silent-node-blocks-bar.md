# One silent node kept `bar` from succeeding

**Found by** a model that read [bars](../bars.md#a-member-that-came-later).

**How it showed.** While any node was silent and not removed, `bar` handed the volumes over and exited with 4. So did `unbar` and `remove-server`, once they [followed the same rule](remove-server-races-attach.md).

**Cause.** The silent node may come back, or get a seat, before it hears of the bar. Its one vote for an attach can then be forced through.

| Option | Trouble |
| --- | --- |
| Members refuse a seat to a node that a bar has missed | A veto on repair's path, and no help while the node has seats |
| A second mark, after which members veto overrides too | One vote of that node can block a cell, promotes included |
| The caller asks a quorum before each attach | A round more, and clients of 0.5.0 do not |
| **The node learns it from the state, which it needs before it can vote** | Chosen |

We reasoned about the first three, and built none.

**Fix.** The command decides a `BarNotice` in each cell of a silent node. That is a write that changes nothing, and whose id shows in the receipts.
A member defers attaches in a cell once it learns a notice [that names it](renewed-member-defers-attach-after-bar.md), skips more receipts than the state keeps, or gets a seat. Its `BarCheck` ends that by pulling the rosters of three other nodes, and a row makes it outlast a restart.
So three nodes may lack a bar. A rebooted node [counts for less](bar-leaves-no-room-for-old-disk.md). Counting machines instead [was tried, and withdrawn](eighth-machine-lets-barred-server-in.md). Such a member also defers where it would veto, as it may have missed an `unbar`.

Two more things were needed:

- The silent node may hold the first state of a cell that no other node has yet. So the search drops the seats that have no state, and their creators start again.
- It may hold an earlier `unbar` that ended as unknown. So these changes take the time as their version, once no command of 0.5.0 should be in use, and an `unbar` [lifts only the bar that it saw](queued-unbar-undoes-later-bar.md).

**A form that failed.** The first checked at once after each new seat. That slowed repair on busy cores, which `CrowdingTest` showed. A check now waits a second for more seats, unless an attach needs it.

**Cost.** Six small requests a second from a node that is getting seats, and up to 120 while volumes are created. A member that is behind in one of those ways, and reaches fewer than three nodes, needs [the caller's help](rebooted-members-defer-attaches.md) to vote for an attach in that cell.

**What it rested on,** until [a later rule](../proof-of-no-bar.md). The silent nodes and the disks from before the bar were together no more than four, and nobody vouched for such a disk. With five that heard only each other, the server got a copy in simulation.

In both of these histories, three members learn a notice, compare rosters with each other and two rebooted nodes, and are asked to attach `s3`. They get the same messages.

| History | What happened | They vote | They do not |
| --- | --- | --- | --- |
| A | Another server was barred, and the two disks went back to before that | Right | A sound attach waits, though its caller reaches a majority |
| B | `s3` was barred, and the two disks went back to before that | The barred server gets a copy | Right |

This does not show that no fix is possible. A notice could name its server, or the caller could be made to bring the word of a member that has the bar. Neither was built. Asking for one roster more [was](bar-leaves-no-room-for-old-disk.md), and only moved the limit by one disk.

**What is left.** The exit code is still 4 with more silent nodes, during an upgrade, or if a cell has no quorum. So it is while one node shares over 1,000 cells with silent ones, until repair has replaced them.
`credential revoke server` succeeds with up to three silent nodes, as [members judge tokens](removed-server-token.md) and it [leaves notices too](revoked-promote-lands-later.md).

**Tests.** `MissedBarTest` and `BarTest.aBarSucceedsWhileOneNodeIsDead`. Without the check, a barred server gets a copy in 12 of the 30 seeds of `BarRaceTest`.
