# `what-if` counted a barred server's copy as one to fail over to

**Found by** a model that tested the operator's tools after a loss.

**How it showed.** A `bar` was interrupted. `what-if` called it safe to stop the primary of a volume whose secondary was the barred server.

**Cause.** A copy counted as gone only if the stop covered it.

**Fix.** If the stop takes one copy, the other also counts as gone if it is barred, removed or a stand-in.

**Cost.** None.

**Test.** `ProofTest.aBarredServerHasNoCopyToFailOverTo`.
