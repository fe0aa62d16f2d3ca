# Members that were behind held up a takeover on a lossy link

**Found by** a tester, which was a model, with `testing/faults/record/behind-members-slow-takeover.sh`. [The proofs of credentials](rogue-holder-grants-twice.md) caused it.

**How it showed.** The nodes were cut from each other, and a quorum needed members that had missed a put of 7 KB. At 20% loss, 11 and 15 of 40 promotes were not granted in 10 s. At level 5 all were.

**Cause.** Members no longer take a carried state, and each try fetched the signed ones anew.

**Fix.** A caller keeps the newest signed state that it has fetched, and repeats that. All 40 are then granted.

**Open** for callers of 0.7.0, which do not.

**Test.** Only the script. `record/old-agent-needs-members-behind` passes with an agent of 0.8.0, and 0.9.0 refuses older ones.
