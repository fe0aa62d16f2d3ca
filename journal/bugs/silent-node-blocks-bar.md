# One silent node keeps `bar` from succeeding (partly open)

**Found by** a model that read [bars](../bars.md#a-member-that-came-later).

**How it shows.** While any node is silent and not removed, `bar` hands the volumes over and exits with 4. So do `unbar` and `remove-server`, which [now follow the same rule](remove-server-races-attach.md).
One cell without a quorum does the same, and keeps each list with a condition incomplete, since that cell may name the server.

**Cause.** The silent node may get a seat before it hears of the bar, and its one vote can be forced through.

**Fixed in part.** `credential revoke server` had the same limit. It succeeds with up to three silent nodes, now that [members judge tokens](removed-server-token.md).

**Why the rest is open.** Members would have to refuse a seat to a node that a bar has missed, which puts a veto on repair's path. We did not build that. `remove --lost` ends the wait.

**Tests.** `BarTest.aBarSucceedsWhileOneNodeIsDead`, an expected failure. `CredentialsTest.aChangeThatSilentNodesCouldDefeatIsNoSuccess` has the fixed part.
