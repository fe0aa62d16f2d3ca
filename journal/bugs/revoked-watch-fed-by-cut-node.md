# One member that missed a revocation kept a watch going

**Found by** a model that tested credentials and bars.

**How it showed.** A node was cut off from the other nodes while a reader was revoked. The reader's watch still printed new records 128 s later.

**Cause.** The member judged the watcher by its own roster, although the cell's state had told it that it may have missed a revocation.

**Fix.** Such a member tells a watcher with a credential only that something has changed. The watcher then reads, which takes a quorum.

**Cost.** Sound watchers read once for each change that such a member reports. The revoked party can still learn from that one node that a volume has changed.

**Tests.** `MissedRevocationTest.theyShowItsWatchNoRecordAndStillWakeASoundOne`.
