# A quarantined cell stopped the rollout that would mend it

**Found by** a model that read the fixes to `what-if`. Shown on real processes, with a build in which one volume's state throws.

**How it showed.** `rollout` took no step, and `--back` makes the same check.

**Cause.** [An earlier fix](forecast-counts-quarantined-replica.md) counted a node with one quarantined replica as down in all its cells. A state that throws does so on seven nodes.

**Fix.** Such a node judges its quarantined cells itself, from their rows' heads and the other members' answers, and its other seats count. A stop that takes only quarantined members costs the cell nothing. A cell that the quarantine has cost its quorum makes `what-if` say "not safe", but stops no step. If no planned step has slack, a node with a quarantined replica may go out of turn.

**Still open.** The whole node counts as down if it runs 0.5.0, or cannot read a row's head. A catalog shard with no quorum still stops all steps, as the plan needs it. Such nodes must be restarted by hand.

**Cost.** Seven questions for each quarantined replica, in each check. A node can get a release before its stage. `what-if --json` has one more field.

**Test.** The last two of `SlackProofTest`.
`SlackProofTest.norDoesARowWhoseHeadThrows` is the expected failure for what is left.

**The expected failure was checked** by a model that wrote none of it. It fails because of the unreadable heads: the test before it passes without them.
