# Cells waited for a vouch with all nodes up

**Found by** a model that checked clients' histories under reboots, cuts and wipes, on real processes.

**How it showed.** Of 7 nodes, two lost their network just before they rebooted, a third rebooted, and a fourth came back empty. All 84 cells stayed without a quorum.
`explain` said "3 of 7 members can vote, and 4 are needed", and advised starting a silent node, though there was none.

**Cause.** Two suspects and one unwitnessed member make the [quorum](../../docs/disks.md) seven. Those three and the seventh may have decided a write, which none of them has any more.
`explain` counted only proven seats, and always gave the quorum as four.

**Fixed.** `explain` says that 6 can vote and 7 are needed. It and `status` ask for a silent node only if a stuck cell has one.

**Still open.** The cells wait for the `vouch` that both print. In `RebootTest.countingThoseSixWouldLoseAWrite` the three come back on older images, every disk gets the same finding as here, and a quorum of six would lose a confirmed write.

That history has four bad disks, one more than is promised. So a rule that counted the empty node as a seventh answer could be within the promise.
We did not build it. An empty folder does not prove that the seat's disk is gone, as a [clone's original](../../docs/disks.md#rejoining) may still run. If it does, three old disks would lose a write that is safe today.

**Cost.** None. The rule for a quorum is unchanged.

**Tests.** `AdviceTest.aCellThatNeedsAllSevenSaysSoAndAsksOnlyForNodesThatCouldHelp`. `RebootTest.sixMembersCommitThoughTwoAreSuspectOneRebootedAndTheSeventhIsWiped` is an expected failure.

**Checked** by a model that wrote none of it. On real processes all 84 cells still wait after 100 s. `explain` says that 6 can vote and 7 are needed, and advises only the `vouch`.
