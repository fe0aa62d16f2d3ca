# `up` founded a new cluster when its disk was not mounted

**Found by** a model that tested 0.7.0 on real processes.

**How it showed.** After a reboot `up` succeeded, `status` was healthy, and the volumes did not exist.

**Cause.** A missing cluster file passed for a first run.

**Fix.** Before they write a cluster file, `up` and `init` check `/etc/fstab` and the notes of all the user's nodes. `up` says when it founds.

**Cost.** A note of a cluster that was deleted by hand can cause a refusal, which names the note.

**Test.** `SecondFoundingTest`. The script is `testing/faults/runbooks/up-founds-anew-without-its-disk.sh`.
