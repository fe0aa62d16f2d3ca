# A node that nobody had heard of got a barred server attached

**Found by** a model that read [bars](../bars.md#a-member-that-came-later), and then staged it on real processes.

**How it showed.** n8 joined through three nodes behind a cut, and those lost their disks. `bar` reached every node that anyone knew, and exited with 0.
n8 later got a seat and voted for an attach of the server, and the override took that vote past three vetoes.

**Cause.** A node voted for attaches once it had been level with three peers. None of them had to keep its entry.

**Fix.** A node that enters itself, or comes back with an empty disk, first goes through an `Introduction`. Four nodes sync its entry, and it then pulls from each.
One of the four keeps its disk. If it saved the entry before it answered the bar's search, the bar hears of the newcomer. If not, it had the bar, and the pull brings it.
Only nodes that are past their own introduction count, or five newcomers could vouch for each other. Where fewer than four of those are left, all nodes must have the entry.
A node that `init` listed needs none.

Our first form stored a row that said "introduced". Folders of earlier releases lack it, so their nodes would have waited for each other. The row now says "not yet".

**Cost.** Up to 8 syncs and pulls at a join. Until then the node defers attaches, and nothing else. Four disks from before the bar, and a removed node that runs, can still defeat a bar.

**Tests.** `RosterTest.newcomersThatOnlyThreeNodesKnowOfCannotTellThatTheyHaveEveryBar` and `nodesThatRejoinAfterMostDisksAreLostBecomeCurrent`.
