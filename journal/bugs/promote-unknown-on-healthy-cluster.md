# A promote can end as unknown on a healthy cluster

**Found by** checks of an upgrade and a soak.

**How it showed.** A secondary's promote was repeated after it had been granted and a secondary attached. The repeat ended at once as `forgotten`. A barred secondary's promote does the same.

**Cause.** The promote asked for a takeover, which carries no id. The state shows that a takeover ended the epoch, but not whose call caused it. A barred server's claim may still be on its way to a member, and win after an `unbar`.

**Not fixed.** Either other answer could be false, so nothing was changed. An id would give the lowest ballot more than one value, so a fix means giving up the promote in one round trip. That was not tried. A repeat through the same client is answered once that client has seen the later epoch.

**Test.** `RoundsTest.aRepeatedPromoteIsRefusedOnceItsServerHasAttachedASecondary`, expected to fail.
