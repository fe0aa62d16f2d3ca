# The attach after a failover was refused a server that exists

**Found by** a model that tested consensus.

**How it showed.** Four members had not heard of a new server. A keyed attach of it, just after a promote, was refused for good as `no_such_server` or `barred`.

**Cause.** The attach had found its server, but still went out in the kept ballot, where members veto any server that they lack.

**Fix.** The kept ballot is gone. See [attach-of-unknown-server-granted](attach-of-unknown-server-granted.md).

**Test.** `AttachGuardTest.aKeyedAttachAfterAFailoverIsGrantedAServerThatMostMembersHaveNotHeardOf`.
