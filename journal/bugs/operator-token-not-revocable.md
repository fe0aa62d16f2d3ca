# An operator's or monitor's token cannot be revoked

**Found by** a model that [reviewed the code](../review.md). It is open, as it needs a new command.

**How it shows.** A leaked token of an operator or a monitor works until it expires.

**Cause.** Nodes look for a revocation only of a server's token.

**What helps.** [Rotating the key](../../docs/runbooks.md#rotate-the-key) ends it, with every other token and credential under that key.

**Test.** `CredentialsTest.aMonitorsTokenCanBeRevoked` is an expected failure.

**The expected failure was checked** by a model that wrote none of it. It took any bad input for the bug, and now takes only the command's refusal of the role.
