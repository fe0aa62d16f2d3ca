# A server's token could keep a name from being created

**Found by** a model that tested access and credentials.

**How it showed.** A server sent keyed puts to a deleted name. The operator's keyed `create` of that name then ended as `forgotten`.

**Cause.** Only a credential was kept from setting a fence. A node set one for any token.

**Fix.** A request that carries a server's name sets no fence.

**Cost.** With a server's token, a keyed write to a missing volume is `unknown` with the reason `no_such_volume`, unless it is for an epoch of a deleted one.

**Test.** `KeyedRequestsTest.aServerWithNoCopyLeavesNoTraceInAVolumeOrInTheCatalog`.
