# A forced deletion reached watchers up to 20 s late

**Found by** a model that tested the catalog and the roster.

**How it showed.** After `delete --force` and a new `create`, a current stream kept the erased volume's record for 8 to 18 s.

**Cause.** Members sent notices for new states and votes, but not for a dropped row. A follower ignored a hint for a name that it already watched.

**Fix.** A dropped row makes its watchers read. So does a hint or a listed record with a higher epoch than a follower knows.

**Cost.** One read for each such event.

**Tests.** `FollowTest.hearsOfAForcedDeletionFromTheMembersOrElseFromTheNextVolume`.
