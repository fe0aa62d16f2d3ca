# `down --erase` deleted another cluster's key

**Found by** a model that tested the operator's tools.

**How it showed.** `down --erase --data DIR` was run without `--cluster`. It erased the folder, and the default cluster's file, whose nodes ran elsewhere.

**Cause.** Seeds were matched by name, and every local cluster has n1 to n9.

**Fix.** `up` and `down` compare the cluster id in the nodes' data with the file's, and refuse another cluster's folder.
With `--data`, the cluster file is deleted only if some node's data proves that it belongs to it.

**Cost.** None.

**Test.** `UpAndDownTest.anotherClustersFolderIsRefusedAndItsFileKept`.
