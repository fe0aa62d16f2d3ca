# A watch outlived the retirement of its key

**Found by** a model that tested upgrades and the rotation of keys.

**How it showed.** Watches and follows printed new records up to 48 s after `keys retire --force`.

**Cause.** A member kept the subscription's session key, and checked only revocation and expiry before each notice.

**Fix.** It also checks that its ring still gives that session key. That holds for hints too, and for callers with the cluster file.

**Cost.** After a change of the ring, one key derivation for each notice until the lease is renewed.

**Tests.** `TransportTest.aKeptResponderEndsWithItsKeyEvenIfTheIdIsUsedAgain`.
