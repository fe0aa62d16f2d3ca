# A granted promote from a fast clock got a 404 after a deletion

**Found by** a model that tested [the marks on keys](keyed-promote-fast-clock.md).

**How it showed.** A promote with a key 6 s ahead was granted, and the volume was deleted. Once the key's time had come, its retry got a 404, or a refusal if the name had been created again.

**Cause.** The grant had an earlier stamp than its key, so the name's horizon did not cover it. Its mark went with the cell.

**Fix.** A keyed promote gets a 404 only for the deleted volume's last epoch, which no promote ended. For an earlier epoch, or [a later one](skipped-epoch-404-then-granted.md), it is `unknown`.

**A second fix.** The name's next volume still refused the retry. Its entry in the catalog begins two above the deleted volume's last epoch, so a promote of an epoch before that last one is now `forgotten`.
The catalog is asked only before a refusal whose record is three or more epochs on, and one member of the shard can answer.

**Cost.** A server that was deposed before the deletion gets `unknown` for a promote with a key, whatever its clock. So does one that is three epochs behind, if the catalog stays silent for 2 s. With no key both are answered as before.

**Test.** `KeyedRequestsTest.aGrantedPromoteFromAFastClockGetsNo404`, `norARefusalFromTheNamesNextVolume` and `thatVolumeRefusesItsOwnOldEpochsAndTheLastBeforeThem`.
