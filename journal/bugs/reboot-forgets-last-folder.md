# After a reboot a node started on a mistyped folder

**Found by** a model that tested 0.7.0 on real processes.

**How it showed.** The node started empty and refilled, and its real folder became an old disk.

**Cause.** Only the mark named the last folder.

**Fix.** `LastRun` names it too, in a file that outlasts a reboot.

**Cost.** One more small file for each node, which `down --erase` deletes.

**Test.** `DiskStoreTest.aRebootForgetsNeitherTheLastFolderNorTheFounding`. The script is `testing/faults/runbooks/reboot-forgets-last-folder.sh`.
