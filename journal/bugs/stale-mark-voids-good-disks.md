# A stale mark voided a good log

**Found by** a model that tested disks and reboots.

**How it showed.** Seven nodes ran once under another user, and so with other marks, and then as before. Each set its log aside and started empty.

**Cause.** A start voided every log that did not match its mark, even one that was ahead of it.

**Fix.** A mark now voids only a log that ends before it in the very run that set it. [What a mark proves](../what-a-mark-proves.md) has the cases and the options.

**Cost.** An old copy from an earlier run of the node is no longer set aside at once. It counts as a copy, until a witness finds it old.

**Test.** `VerdictTest.diskThatRanUnderAnotherMarkMeanwhileCountsAsRebooted`. It replaces a test that asserted the bug.
