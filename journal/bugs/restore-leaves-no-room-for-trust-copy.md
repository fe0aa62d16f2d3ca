# A restore gave away the room of `last-served`

**Found by** a model that tested the fixes of restores.

**How it showed.** A volume's keys were nearly full. After a restore it had no `last-served`, and `trust-copy` was refused as too large.

**Cause.** The restore removed that key, put `restored-from`, and then had no room to put the first back.

**Fix.** `last-served` is reset in place, and `restored-from` gets what room is left.

**Test.** `RevivedKeysTest.norDoesThatKeyLoseItsRoom`, and the script `recovery/restore-leaves-no-room-for-trust-copy`.
