# An agent of 0.7.0 timed out on a lossy link at level 6

**Found by** a tester, which was a model, with `testing/faults/record/old-agent-hangs-on-lossy-link.sh`. [The proofs of credentials](rogue-holder-grants-twice.md) caused it.

**How it showed.** At 20% loss on an idle cluster, its promotes took 7 s or timed out, and every attach timed out.

**Cause.** Its relayed words were large, and it gave each round up after half a second.

**Fix.** The same as for [its storms](old-agents-storm-collapses.md). Every call of the script is now granted within a second.

**Test.** `ProvenWritesTest.anOlderCallerRelaysNothingWhileMembersReachEachOther`, and the script, which needs 0.7.0 in `OLD`.
