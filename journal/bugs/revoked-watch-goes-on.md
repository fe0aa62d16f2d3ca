# A watch outlived the revocation of its credential or token

**Found by** a model that tested the clients' access.

**How it showed.** A reader and a server's token were revoked while they watched. Both were shown a failover that came 5 s later.

**Cause.** Access was checked when a request came, and a watch is answered up to a minute later.

**Fix.** A member checks the credential before each notice. A gateway puts a server's token to the members again before it shows a record. Any token is also checked again before the answer, as it may have expired, or its key been retired.

**Cost.** One more round trip before a server's token hears of a change.

**Tests.** `AgentCredentialTest.aWatchIsShownNothingOnceItsCredentialIsRevoked` and `AccessTest.aRevokedTokenGetsNoNewsFromItsWatchAndHoldsUpNoKey` and `aTokenThatExpiresDuringItsWatchGetsNoNews`.
