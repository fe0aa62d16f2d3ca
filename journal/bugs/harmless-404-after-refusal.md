# One key got a 409 and then a 404

**Found by** a model that tested the newest fixes of keyed writes and eras.

**How it showed.** An operator's keyed write named a deleted volume's epoch, and waited half a second to fence the name. Meanwhile the name was created, another try of the key was refused there, and that volume was deleted too. The first try then answered 404. Nothing was written.

**Cause.** Once a try had found that no volume knew its key, its fence took that to hold for every later tombstone too.

**Fix.** The 404 names the cell up to which it holds. A later cell whose horizon covers the key makes the try `unknown`.

**Cost.** None.

**Test.** `KeyedRequestsTest.norDoesOneWhoseOtherTryWasRefusedWhileItsFenceWaited`.
