# `restore` brought back a stand-in and did not say so

**Found by** a model that tested the fixes to restore, recover and bars.

**How it showed.** A backup from during a bar was restored after the unbar. The volume came back on `barred:s1`, and the command reported plain success.

**Cause.** It named a stand-in only if that differed from the plan's primary, and the backup's record already had it.

**Fix.** Every restored volume whose primary is a stand-in is named.

**Cost.** None.

**Test.** The end of `RecoveryTest.oldListsOfServersLetNoServerBackIn`.
