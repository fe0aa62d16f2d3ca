# The retry of a server with no copy gets a later record

**Found by** a model that tested the known issues.

**How it showed.** A server with no copy sent a keyed put, and was refused. After the record had changed, the retry was refused with the new record. Its write with no epoch is `forbidden`, and not refused.

**Cause.** Such a server takes no slot, so its refusal leaves no receipt.

**Not fixed.** A refusal must carry the record, and the first try left nothing behind. So the retry looks like a first try to every node, and a first try is owed the current record.
Storing the refusal is what [let any server stop a volume's writes](stranger-spoils-keys.md). For the same reason a write with no epoch cannot be refused for good: its server may be primary when a late try arrives.
That answer now shows the record too.

**Test.** `KeyedRequestsTest.aServerWithNoCopyGetsTheSameRecordInEachTry` and `aDeposedServersWriteWithNoEpochIsRefused`, both expected to fail.
