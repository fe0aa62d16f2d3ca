# `restore` gave a volume a stand-in, and did not say so

**Found by** a model that tested the operator's tools.

**How it showed.** A wiped server was barred, and a backup restored with `--trust-records`. Its volume got a stand-in, though the other copy had the data. `unbar` then made the empty server the only copy.

**Cause.** The saved secondary is dropped before barred servers are left out. Nothing reported a stand-in.

**Fix.** Such a volume is not brought back until the plan names its other copy, or the stand-in. The command lists it and does not exit 0. A volume with no other copy still gets a stand-in, and is listed.
Handing the volume to the saved secondary was rejected: that copy may have been dropped since the backup.

**Cost.** One more run, with `--copies`.

**Test.** `RecoveryTest.oldListsOfServersLetNoServerBackIn`.
