# A keyed write that was forbidden was applied by a later try

**Found by** a model that checked a record of requests under faults.

**How it showed.** A volume had had 16 recent refusals. A server with no copy sent a keyed write with no epoch, and got a 403. It became primary, and wrote a newer value. A late copy of the first request was then applied over that, in 3 of 3 runs.
Its keyed put, promote, attach or switchover of an epoch that was still to come did the same, with no earlier refusals. On real processes all five showed, at a node and at an agent.

**Cause.** No receipt binds such a key, as [that server gets no slot](stranger-spoils-keys.md). The driver called the outcome unknown. The API made that `not_applied`, since this one try had had no effect.

**Fix.** The API answers `unknown`, with the reason `forbidden` and the record. The manual of 0.5.0 allows that for a server with no copy.

**Not changed.** A bad token or credential, a key that is over 2 s ahead, and a request over an agent's 32 KiB are still `not_applied`. Like overload, they turn one try away before any cell has judged it. A try with a new token, at the key's time or at a node can be applied.
The manual of 0.5.0 promises those errors, and `unknown` would hide what the caller must mend.

**Cost.** Such a request gets a 504 where it got a 403, and its caller must allow for a late try.

**Test.** `AccessTest.keyedWriteThatALaterTryCanApplyIsNotDenied`. It replaces an expected failure in `KeyedRequestsTest`, which ran below the API and so never saw the 403.
`AgentCredentialTest.aKeyedWriteToAnothersVolumeIsInDoubtOnlyIfALaterTryCanApplyIt` had demanded the wrong 403. It now demands the 504 for the same request, and the 403 for one that names another server.

**Checked** by a model that wrote none of it. The agent's test was wrong, and its replacement is as strict. The removed test took with it the check of the answer after 16 refusals, which `KeyedRequestsTest.oneThatIsForbiddenAfterManyRefusalsIsInDoubt` makes again.
The soak's judge had also stopped checking that only a server with no copy is forbidden, as it looked only at `not_applied`. It now checks `unknown` too, and a soak of three minutes passed with 60 such answers.
