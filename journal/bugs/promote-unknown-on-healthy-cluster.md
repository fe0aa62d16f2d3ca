# A promote can end as unknown on a healthy cluster

**Found by** checks of an upgrade and a soak.

**How it showed.** A secondary's promote was repeated after it had been granted and a secondary attached. The repeat ended at once as `forgotten`. A barred secondary's promote does the same.

**Cause.** The promote asked for a takeover, which carries no id. The state shows that a takeover ended the epoch, but not whose call caused it. A barred server's claim may still be on its way to a member, and win after an `unbar`.

**Fix.** Members remember in memory which claim made them vote for each of their last 16,384 takeovers. A promote in doubt asks them. If four voted for one other claim in one slot, that was the cause, and the promote is refused.
Fewer would not do, as two promotes could each take the other for the cause. After a veto, a client claims no further takeover in that epoch, so its next promote is refused as `barred`.

**Cost.** One more round trip for such a repeat, and up to 2 MiB of each node's heap.

**Still open.** The answer is `forgotten` if four members have restarted or been replaced since the takeover, or if no claim had four votes. So is a barred secondary's first promote, until `bar` has dropped its copy. A repeat through the same client is answered in both cases.
In one history this call's claim won, the replies were lost, a secondary was attached, and the members restarted or were replaced. In another an earlier call's claim won. The members then reply alike, and a refusal is a lie in the first.

**A failed fix.** Counting a member that remembers no claim as one for another answered the repeat. It also refused the promote of the first history (`butAPromoteWhoseOwnTakeoverTheyForgotIsNotRefused`).

**Not built.** Claims on disk would outlast a restart but no replacement, and add a row to every failover's sync. Only a takeover with an id closes all cases, and that needs a second round trip, where the manual promises one.

**Test.** `RoundsTest.aRepeatedPromoteIsRefusedOnceItsServerHasAttachedASecondary`, `twoPromotesThatShareATakeoverAreNotBothRefused` and `BarTest.aBarredSecondarysNextPromoteIsRefused`. `RoundsTest.andAfterTheMembersHaveRestarted` is expected to fail.
