# An upgrade's own restarts blocked its rollout, and the way back

**Found by** a model that tested the upgrade.

**How it showed.** A restart stopped a deletion halfway, and its caller did not repeat it. The rollout from 0.5.0 then took no step in either direction for about 10 minutes.

**Cause.** A step needs every listed volume counted. [Only nodes of 0.6.0 count a half-deleted name](half-deleted-blocks-safe.md), which was known and taken for rare. But the rollout itself makes such names.

**Fix.** If volumes are uncounted and no cell is stuck, the rollout reads every volume, which finishes the deletions, and asks again.

**Not chosen.** A member of 0.6.0 could count for one of 0.5.0, but early in a rollout most cells have none.

**Cost.** A background read of all volumes, at most once for each try at a step. `what-if` changes nothing, so beside nodes of 0.5.0 it still calls such a stop unsafe.

**Test.** The script with real nodes of 0.5.0 failed before the fix, and passed after it. The fix and its unit test went with the support for that release.

**Removed in 0.7.0,** with its test. That release upgrades only from 0.6.0, whose nodes count such names.
