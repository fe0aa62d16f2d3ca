# An interrupted `init --for-restore` was forgotten

**Found by** a model that tested the fixes of disks and advice.

**How it showed.** After `init --no-wait`, an `init --for-restore` was interrupted. A plain `init` then founded the cluster with no new era, so epoch 1 was used again.

**Cause.** An existing cluster file was marked only by a run with `--no-wait`.

**Fix.** Every such run marks it, unless the file's folder is read-only, as with a mounted secret. There the option must be given again.

**Tests.** The script `runbooks/interrupted-init-forgets-for-restore`. It has no Java test.
