# After overlapping restores, 0.5.0 could not create volumes

**Found by** a model that tested the fixes to restores, rollouts and keys.

**How it showed.** Four restores ran at once, and all succeeded. Each `create` by the command of 0.5.0 was then not applied.

**Cause.** The catalog kept the highest era, and the roster the last one written. Shards [dismiss a claim](old-creator-reuses-epochs-after-restore.md) from a lower era.

**Fix.** A change never lowers the roster's era, and from level 4 the entry's version follows its value.

**Cost.** None.

**Test.** `ShutOutsTest.ofTwoRestoresAtOnceTheHigherEraStays`.

**Checked** by a model that wrote none of it. On real processes 0.5.0 created a volume after each of 42 rounds of four restores, and of 58 rounds of two with 5% loss. Before the fix it failed within 13.
