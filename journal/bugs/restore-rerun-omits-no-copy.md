# A second `restore` did not say which volumes have no copy

**Found by** a model that tested the operator's tools after a loss, by reading.

**How it showed.** A restore gives a stand-in to a volume whose servers are all barred or removed, and warns of it at the end. If it was killed, the next run counted the volume as existing and said nothing. An `unbar` would then give it to an empty server.

**Cause.** Only a creation led to the warning.

**Fix.** A volume that would get a stand-in and exists already is read, and the warning is given if it has one. `recover volumes` gives it for every living volume that has one.

**Cost.** One read for each such volume.

**Test.** `RecoveryTest.oldListsOfServersLetNoServerBackIn`.
