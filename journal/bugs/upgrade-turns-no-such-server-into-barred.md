# During an upgrade, a keyed `no_such_server` was retried as `barred`

**Found by** a model that tested the upgrade.

**How it showed.** A node of 0.5.0 refused a keyed attach of an unknown server. Its retry at a node of 0.6.0 was told that the server was barred.

**Cause.** A receipt with no value [stood for a bar](keyed-refusal-changes-reason.md), but 0.5.0 stores that receipt for both reasons.

**Fix.** A keyed attach's refusal for a bar now reads two keys. A receipt with no value takes the reason that the retry finds for itself, and is `forgotten` if that finds none.

**Cost.** The retry of a refusal by 0.5.0 is `forgotten` if the server has been added or unbarred since, or if the primary was the barred one.

**Test.** `KeyedRequestsTest.aRefusalThatAnEarlierReleaseStoredIsGivenNoOtherReason`.
