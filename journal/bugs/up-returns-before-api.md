# `up` printed an address that did not serve yet

**Found by** a model that wrote a test of tokens.

**How it showed.** With seven nodes on two cores, a call just after the first `up`, as in the manual's example, had its connection refused.

**Cause.** A node loads its gateway only after it votes, and `up` waited only for the votes.

**Fix.** The `up` that founds a cluster waits up to a minute for each port, and names those that stay closed. A later `up` does not, as its nodes may run with `--no-api`, and callers have the others' ports.

**Cost.** Some seconds in the first `up` on a slow machine.

**Test.** The set-up of `CredentialsTest.aMonitorsTokenCanBeRevoked`, which failed on two cores without the fix. With many cores the gateway can win the race.
