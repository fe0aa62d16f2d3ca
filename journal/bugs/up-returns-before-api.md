# `up` printed an address that did not serve yet

**Found by** a model that wrote a test of tokens.

**How it showed.** With seven nodes on two cores, a call just after the first `up`, as in the manual's example, had its connection refused.

**Cause.** A node loads its gateway only after it votes, and `up` waited only for the votes.

**First fix.** The `up` that founded a cluster tried each port for up to a minute. That left the same race in `init`, which cannot know whether a node runs with `--no-api`. Once nodes voted sooner, the soak's first call after `init` was refused.

**Fix.** A node says in its vitals that it has yet to open its port. `init`, and the `up` that founds a cluster, wait up to a minute until no node says so. A later `up` does not wait, as callers have the other nodes' ports.

**A mistake.** At first `up` asked the nodes of a roster that it had not fetched, and took no answers for all ready. Now each node must answer.

**Cost.** Some seconds in the first `up` on a slow machine.

**Test.** The set-up of `CredentialsTest.aMonitorsTokenCanBeRevoked`, which failed on two cores without the fix. The soak's set-up does the same for `init`. With many free cores the gateway can win the race.
