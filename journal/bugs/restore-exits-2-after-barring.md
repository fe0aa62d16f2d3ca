# `restore` exited 2 after it had changed the cluster

**Found by** a model that tested the operator's tools.

**How it showed.** The backup had a rack in another zone than the new cluster. The command said so and exited 2, but had barred a server and raised the first epoch.

**Cause.** The servers were checked only by the third of three changes.

**Fix.** They are checked before the first.

**Cost.** None.

**Test.** `RecoveryTest.aBackupHasAServerThatWasAddedWhileItRanAndIsCheckedBeforeAnyChange`.
