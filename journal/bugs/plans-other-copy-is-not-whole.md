# A copy that a plan named as secondary, or through its stand-in, was not whole

**Found by** a model that tested [the fix of restores without claims](restore-makes-dropped-copy-whole.md), which had caused the first case.

**How it showed.** A plan named s1 and s2, and s1 stayed off. After `bar s1`, s2 was the primary and served nothing. Nor did s1 after a plan with `barred:s1` and an `unbar`. No block was lost.

**Cause.** `restored-from` had only the primary, and a copy compared that with its own name alone.

**Fix.** The key also has the secondary, which the operator names only if it has every write. A stand-in counts for its server.

**Test.** `EvidenceTest.secondaryThatThePlanNamesIsWhole`, `soIsBarredPrimaryThatItNames`, and the script `recovery/plans-other-copy-is-not-whole`.
