# A reader's token with a storage server's name could not be revoked

**Found by** a model that tested the guards of 0.7.0.

**How it showed.** `token reader s1` succeeded, and `credential revoke reader s1` was refused.

**Cause.** Revocations go by name. Only `credential issue` kept readers from a server's name, and `add-servers` can take a reader's name later.

**Fix.** `token` refuses such a label too, and so does either command for a removed server. Where a server has a reader's name anyway, `credential revoke reader` writes an entry that only readers and backups are judged by. `credential revoke server` refuses a name that no server ever had, as it would end a reader of that name.

**Cost.** That entry holds only from protocol level 6, and until then the command exits with 4. Revoking a server still ends a reader of its name, since earlier releases stored both kinds of revocation alike.

**Test.** `CredentialsTest.aReaderIsRevokedAloneThoughAServerHasTakenItsName`, `TokenCheckTest.aReaderIsRevokedWithoutTheServerOfItsName`, and the script `guards/reader-token-cannot-be-revoked`.
