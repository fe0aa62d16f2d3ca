# After overlapping restores, 0.5.0 could not create volumes

**Found by** a model that tested the fixes to restores, rollouts and keys.

**How it showed.** Four restores ran at once, and all succeeded. Each `create` by the command of 0.5.0 was then not applied.

**Cause.** The catalog kept the highest era, and the roster the last one written. Shards [dismiss a claim](old-creator-reuses-epochs-after-restore.md) from a lower era.

**Fix.** A change never lowers the roster's era, and from level 4 the entry's version follows its value.

**Cost.** None.

**Test.** `ShutOutsTest.ofTwoRestoresAtOnceTheHigherEraStays`.
