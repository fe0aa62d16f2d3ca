# `claims` called an image complete that was put back from a backup

**Found by** a model that read [the fix of put-back files](blocks-and-mark-are-put-back.md). It was shown only in a unit test.

**How it showed.** `claims` reported such a copy as complete, so a restore could call it proven. Its agent would then refuse to serve it.

**Cause.** `claims` checked only the image's length, and not its mark.

**Fix.** It asks what the gate asks.

**Test.** `FormsTest.norDoesOneThatWasPutBackFromABackup`.
