# A kept set-aside folder stopped the founding of a new cluster

**Found by** a model that followed the runbooks about disks.

**How it showed.** The runbook says to keep such folders until the restore has succeeded. `init --for-restore` then called the new cluster founded before.

**Cause.** Any set-aside files counted as signs of an earlier founding.

**Fix.** A set whose `store.id` names another cluster does not.

**Tests.** The script `runbooks/set-aside-blocks-new-cluster`. It has no Java test.
