# An agent ignored a credential that expires sooner

**Found by** a model that tested the clients' access.

**How it showed.** A 20-day credential's file was replaced by one of 2 days. The agent kept the first, also after a restart, and logged nothing.

**Cause.** `Credential.outlasts` prefers the later expiry, so that a renewed copy beats its file. It did so for credentials that cannot be renewed too.

**Fix.** The later expiry wins only between credentials that renew on the same terms.

**Cost.** None.

**Test.** `AgentCredentialTest.aShorterCredentialReplacesOneThatDoesNotRenew`.
