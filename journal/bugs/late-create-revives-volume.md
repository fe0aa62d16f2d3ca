# A late `create` with no key brings a deleted volume back

**Found by** a review of the code.

**How it showed.** By reading: a try of a `create` that its caller gave up on arrives after the volume was created by a retry and then deleted. The volume exists again, empty, in a higher epoch.

**Cause.** With no key, that try is the same bytes as a new request to use the name again.

**Not fixed.** A node must grant the new request, so it grants the late one too. Requiring a key would break programs that follow the manual of 0.5.0. With a key it does not happen.

**Test.** `KeyedRequestsTest.aLateTryOfACreationWithNoKeyDoesNotBringADeletedVolumeBack`, expected to fail.
