# Without its key first-epoch, a volume was made anew

**Found by** a tester, which was a model, with `testing/faults/pairs/removed-key-makes-volume-new.sh`.

**How it showed.** A program removed the key. After a power cut, a wiped secondary took the volume for new, and served zeros.

**Cause.** Any write could change the only sign that a volume had been opened.

**Fix.** Its removal is refused. The guarded key `last-served` repeats the first epoch, supervisors go by that, and the primary puts `first-epoch` back. See [the design](../evidence-of-copies.md).

**Test.** `EvidenceTest.spoiledFirstEpochIsPutBack` and `CommandsTest.onlyTrustCopyWritesTheSupervisorsKey`.

**Cost.** Programs can no longer write keys named `last-served` or `restored-from`.
