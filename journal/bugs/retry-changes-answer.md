# A keyed retry got another answer than the first

**Found by** a model that tested a record of clients' requests.

**How it showed.** The retry of a granted `create` was bad input once its server was barred. The retry of a put that got a 404 was refused by the name's next volume. [A refusal also changed its reason](keyed-refusal-changes-reason.md).

**Cause.** A creation's input was judged before its receipt was sought. A write for an old epoch set no fence, as no later volume can apply it.

**Fix.** A keyed creation asks the name's volume for its receipt before it blames the input. An operator's 404 always tries to set a fence, so a later volume answers `forgotten`.

**Cost.** That 404 takes a write to the catalog, and its retry may be `unknown`. A server may set no fence, so its retry can still be refused by the next volume.

**Test.** `KeyedRequestsTest.theRetryOfACreationIsGrantedThoughItsServerWasBarredSince` and `theNextVolumeOfANameGivesNoOtherAnswerToAWriteThatFoundNone`.
