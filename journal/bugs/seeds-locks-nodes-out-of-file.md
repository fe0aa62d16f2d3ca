# `seeds` took the group's access from the cluster file

**Found by** a model that tested the operator's tools.

**How it showed.** After `seeds`, a file of mode 0640 had 0600. Through a symbolic link, the real file kept the old seeds.

**Cause.** A new private file was renamed over the path.

**Fix.** A cluster file that exists is replaced at its real path, with its owner, group and mode. This holds for `keys` and `remove` too.

**Cost.** A user who is neither root nor the owner gets an error, where the file used to change hands.

**Test.** `UpAndDownTest.aClusterFileKeepsItsLinkItsModeAndItsRemovedNodesWhenItIsRewritten`.
