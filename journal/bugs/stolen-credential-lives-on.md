# Expiry does not always end a stolen credential

**Found by** models that designed [renewal](../credential-renewal.md) and [the clocks](../clocks.md). The clocks' part is [fixed in 0.7.0](../ending-tokens.md).

**How it shows.** A credential of 30 days or more renews itself for whoever uses it, a thief too. And one that has expired works again once most nodes' clocks have been behind its expiry for a week.

**Cause.** A thief's request for a renewal is the same as the server's. Clocks that were set back look the same as fast clocks that were set right, and those must not lock every server out for good.

Two tests in `ExpiryClockTest` show that no rule on a node can do both. One history is the other shifted by a year, the expiry too, and they need opposite answers.
Only a credential that names the era of its issue could tell them apart. That needs a new form, which nodes of 0.5.0 do not read, and we did not build it.

**What helps.** `credential revoke` ends a credential and all its renewals, by no clock. `--no-renew` issues one that ends.

**Test.** `ExpiryClockTest.whatHasExpiredStaysSoForMoreThanAWeekOfSlowClocks`. For the renewal, `AgentCredentialTest.aStolenCopyIsNotRenewedBesideTheServersOwn` is an expected failure.
