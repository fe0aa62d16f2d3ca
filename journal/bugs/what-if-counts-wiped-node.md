# `what-if` counted a wiped node as a voter

**Found by** a model that tested the operator's tools.

**How it showed.** With one wiped node behind a cut, `what-if` called the stop of three more members safe. After that stop no cell committed.
`status` counted too few cells, and gave each one member too many. `rollout` goes by the same forecast.

**Cause, fix and cost** are those of [remove-counts-wiped-node](remove-counts-wiped-node.md).

**Tests.** `ProofTest.aWipedNodeThatNoPeerHasHeardIsNoVoter` and `statusCountsItsCellsWithoutIt`.
