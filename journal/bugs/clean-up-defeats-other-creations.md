# The clean-up of lost cells defeated the creation of other volumes

**Found by** the simulator, in a sweep of whole fleets. The merging below came in with the fix for [a full shard](full-shard-blocks-bar.md), and was in no release.

**How it showed.** A healthy cluster created 150 volumes at once, and one failed with "its name kept changing in the catalog".

**Cause.** Dismissing a cell leaves an entry for its name. Past 64 such entries the shard merged them, and a merge defeats every claim under way on a name that has no entry. Those claims' cells were given up and dismissed, which brought the next merge. The simulator keeps lost cells for seconds or less, so this fed itself at once. With the real ten minutes it would need a long bulk creation.

A second loop needs one name only. The dismissal of a lost cell also defeats the next cell of the same name, and the creator used up its 16 tries without a pause.

**Fix.** A dismissal merges only once the shard is three quarters full. That alone did not mend the failing seed. So from its fourth lost claim a creator also pauses, from 25 ms up to 2 s, and never for more than half of its remaining time.

**Cost.** A creation that loses all 16 tries takes up to 13 s longer to fail. A shard may keep up to 132 KB of such entries, until the next merge. In a shard that is fuller than that, merges still make creations start again.

**Test.** `UnusedNamesTest.theCleanUpOfOtherNamesDefeatsNoClaimWhileTheShardHasRoom` and `RestlessNameTest`.
