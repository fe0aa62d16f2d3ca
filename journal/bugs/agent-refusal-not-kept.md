# The retry of a server with no copy gets a later record

**Found by** a model that tested the known issues.

**How it showed.** A server with no copy sent a keyed put, and was refused. After the record had changed, the retry was refused with the new record. Its write with no epoch is `forbidden`, and not refused.

**Cause.** Such a server takes no slot, so its refusal leaves no receipt.

**Not fixed.** A refusal must carry the record, and the first try left nothing behind. So the retry looks like a first try to every node, and a first try is owed the current record.
Storing the refusal is what [let any server stop a volume's writes](stranger-spoils-keys.md). For the same reason a write with no epoch cannot be refused for good: its server may be primary when a late try arrives.
That answer now shows the record too.

**Test.** `KeyedRequestsTest.aServerWithNoCopyGetsTheSameRecordInEachTry` and `aDeposedServersWriteWithNoEpochIsRefused`, both expected to fail.

**The argument was refuted,** so a fix is possible. None has been built.
A second model found that the first try leaves nothing only by choice: stored refusals did harm because they shared the holders' 64 receipts and their horizon.
A cell could keep a second, bounded list with its own horizon for servers with no copy, with room set aside for its last few former copies, and write it at the lowest priority.
A retry would then get the first record or `forgotten`, and a write with no epoch could be refused for good, since a late try meets that list even if its server is primary again.
A flood would push out only other strangers' refusals, and could delay a newly attached server's keyed writes by at most the 2 s that a key may be ahead.
It costs a new stored form, a slot and a sync for each such refusal, and a way for members to propose it for a credential that may not.

The soak excuses this only for agents, and its judge was left as it is. So it now fails on this bug: 41 times in 135,366 calls, in a run of 15 minutes that broke nothing else.
