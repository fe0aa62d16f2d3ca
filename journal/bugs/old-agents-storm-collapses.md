# A storm of 0.7.0's agents collapsed at level 6

**Found by** a tester, which was a model, with `testing/faults/record/old-agents-storm-collapses.sh`. [The proofs of credentials](rogue-holder-grants-twice.md) caused it.

**How it showed.** With no fault, two agents each promoted 500 volumes that had 7 KB of keys. Over half ended as unknown, and all were granted only after 19 and 47 s. At level 5 that took under a second.

**Cause.** Such a caller relays each member's word to each other member, together with the whole state.

**Fix.** Members send each other their words, and hold the request meanwhile. The caller relays them only in a cut, and then without the keys. 8,000 such promotes take 3.7 s, against 0.7 at level 5.

**Test.** `ProvenWritesTest.norInAStorm`, and the script, which needs 0.7.0 in `OLD`.
