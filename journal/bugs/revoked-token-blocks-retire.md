# A revoked token held up `keys retire`

**Found by** a model that tested the clients' access.

**How it showed.** A server used its token once and was removed. `keys retire` was refused, as that token was under the old key and no newer one would come.

**Cause.** `TokenLog` left out expired tokens, but kept no generation.

**Fix.** It keeps the generation, and leaves out revoked tokens too.

**Cost.** None.

**Test.** `AccessTest.aRevokedTokenGetsNoNewsFromItsWatchAndHoldsUpNoKey`.
