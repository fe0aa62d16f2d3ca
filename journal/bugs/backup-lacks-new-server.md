# A backup lacked a server that its volumes named

**Found by** a model that tested the operator's tools.

**How it showed.** A server was added and got volumes while a backup ran. Those volumes could not be restored into a new cluster.

**Cause.** The roster was saved before the first volume was read.

**Fix.** The volumes go to a temporary file first. The roster is fetched after the last, and the heading has the servers of both moments. Putting them in the last frame would have needed a format that 0.5.0 cannot read, also under an upgrade hold.

**Cost.** A backup needs twice its size on disk for a moment.

**Test.** `RecoveryTest.aBackupHasAServerThatWasAddedWhileItRanAndIsCheckedBeforeAnyChange` covers the file. No test pauses the command itself.
