# A dying cell's swap waited out a rest, or a member that was behind

**Found by** a model that traced the cells which `CrowdingTest`'s five deaths lose on other seeds.

**How it showed.** With deaths 3.3 s apart, 7 of 120 seeds lost 31 cells. With deaths 4 s apart, one of 60 lost a cell.

**Cause.** Two waits were plain mistakes.

- A driver whose own core was calm still rested its link to a swamped member, for up to 4 s, though a cell with two dead members needed that member.
- A swap that had to finish a client's promote brought only the members that it had asked up to date. If it then needed another, that one could not vote, and the swap began again.

**Fix.** The steps of such a cell end any rest. A vote that follows a second ballot carries the state.

**Test.** `NoSlackTest.norDoesASwampedOneWhileTheCellsMembersAreDying` and `ReconfigurationTest.aSparedMemberVotesAtOnceThoughTheSwapHadToFinishAPromote` fail without the fixes.

**Cost.** A swamped member gets one batch after another while such cells need it.

**Open.** Deaths 4 s apart now lose no cell on seeds 1 to 60, but any change of timing draws those anew. Deaths 3.3 s apart still lose cells on about one seed in 30. [The journal](../deaths-in-a-row.md#a-third-look) has what else was tried.
