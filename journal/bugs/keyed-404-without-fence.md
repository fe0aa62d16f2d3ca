# An operator's keyed write got a 404 whose fence had failed

**Found by** a model that checked a record of clients' requests under faults.

**How it showed.** A put to a deleted volume, with a timeout of 300 ms, got a 404. The name was used again, and the retry got a 409 with the new volume's record.

**Cause.** The [earlier fix](retry-changes-answer.md) gave the 404 whatever became of the fence, which may have to wait for half a second.

**Fix.** The fence's outcome is the answer. If it fails, that is `unknown` with the reason `no_such_volume`.

**Cost.** A short timeout or a slow catalog turns an operator's 404 into `unknown`.

**Test.** `KeyedRequestsTest.aWriteWithNoTimeForItsFenceGetsNo404`.
