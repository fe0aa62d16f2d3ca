# A late `create` with no key brings a deleted volume back

**Found by** a review of the code.

**How it showed.** By reading: a try of a `create` that its caller gave up on arrives after the volume was created by a retry and then deleted. The volume exists again, empty, in a higher epoch.

**Cause.** With no key, that try is the same bytes as a new request to use the name again.

**Not fixed.** A node must grant the new request, so it grants the late one too. Requiring a key would break programs that follow the manual of 0.5.0. With a key it does not happen.

**Test.** `KeyedRequestsTest.aLateTryOfACreationWithNoKeyDoesNotBringADeletedVolumeBack`, expected to fail.

**The argument was refuted,** so a fix is possible. None has been built.
A second model found that the two requests need not be told apart, since a node can turn both away and ask for a key.
It need do so only for a name whose catalog entry is a tombstone, which the creator reads before each claim anyway; a claim that was prepared before the deletion already loses by the entry's version.
A first `create` would still need no key, and a keyed one already revives nothing.
The Java client and the command send no key today, so the rule would be for HTTP and gRPC, or they would make one for each call.
The cost is a change of the API: a program that uses a deleted name again with no key gets `bad_input` until it sends one.
