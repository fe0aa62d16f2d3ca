# `upgrade hold` said that nodes could go back after the level had risen

**Found by** a model that tested the upgrade.

**How it showed.** `upgrade finish` had lifted the hold while a node was paused. That node woke beyond a cut, with the one that raises the level. `upgrade hold` then succeeded on the other side, seven nodes went back to 0.5.0, and all seven exited when the cut healed.

**Cause.** One node raises the level alone. The command saved the hold on any four nodes, and took their silence about a rise for proof.

**Fix.** Unless some node answers with an earlier release, the raising node must confirm the hold, and then give its roster. If it is silent, the command changes nothing and exits with 3.
A rollout does the same when it finds no hold. It trusts one that was [confirmed](back-trusts-unconfirmed-hold.md), or a release that crashed that node could not be undone.

**Cost.** With no hold and every node upgraded, nobody can go back while that one node is down and not removed.

**Test.** `UpgradeHoldTest`.
