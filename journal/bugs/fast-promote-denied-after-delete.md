# A granted promote from a fast clock got a 404 after a deletion

**Found by** a model that tested [the marks on keys](keyed-promote-fast-clock.md).

**How it showed.** A promote with a key 6 s ahead was granted, and the volume was deleted. Once the key's time had come, its retry got a 404, or a refusal if the name had been created again.

**Cause.** The grant had an earlier stamp than its key, so the name's horizon did not cover it. Its mark went with the cell.

**Fix.** A keyed promote gets a 404 only for the deleted volume's last epoch, which no promote ended, or for the one that is skipped. For an earlier epoch it is `unknown`.

**Cost.** A server that was deposed before the deletion gets `unknown`, with the reason `no_such_volume`, for a promote with a key.

**Still open.** The name's next volume [refuses the retry](key-marks-run-out.md).

**Test.** `KeyedRequestsTest.aGrantedPromoteFromAFastClockGetsNo404`.
