# `demo` left a note for each node

**Found by** a model that tested the fixes of disks and advice.

**How it showed.** After a run, `~/.local/state/tidepool` had one more file for each node, though the help says that nothing is left behind.

**Cause.** The notes of a last run lie outside the folders that a test cluster removes.

**Fix.** Its warden removes them too, also when the command is killed.

**Tests.** None but a run by hand, since tests share that folder.
