# A write with no epoch is not refused while the members cannot reach each other

**Found by** a model that checked the last record of requests under faults. It ended at `e8e21881`, which deleted the writes that a member ran for a caller, and the test below with them.

**How it shows.** An agent reaches all members, which do not reach each other. Its keyed write with no epoch, to a volume of which its server has no copy, ends as `unknown` with the reason `forbidden` after 3 s of its 10. A retry after the cut is refused. No answer is wrong, and promotes are not affected.

**Cause.** Such a server may leave no receipt, so a member runs the write for it. `KeyedRequests.writeOrAskMember` goes on alike if that member declined, and if none finished in time.

**To try.** Ask again until the timeout, and then answer `no_majority`.

**Test.** `KeyedRequestsTest.soIsOneThatNoMemberRunsInTime` is an expected failure.
