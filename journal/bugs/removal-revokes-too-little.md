# After a restore from files, a removal left the server's credential working

**Found by** a model that tested the fixes to backup, restore, recovery and bars.

**How it showed.** A server's credential was revoked and issued anew. The cluster was restored from older files, and `remove-server` exited with 0. Once the name was added again, the old machine's put was granted.

**Cause.** `credential revoke` raises the generation to the time in seconds. A removal only added 1 to the roster's generation, and the restored roster had lost the revocation.

**Fix.** A removal raises the generation to the time too, by the clock of the program that makes it.

**What is left.** That clock must be past the time of the lost revocation. `credential revoke` goes by the nodes' clocks. A removal by a program of 0.5.0 still adds only 1.

**Cost.** None.

**Test.** `BarTest.aRemovalEndsAGenerationThatTheRosterHasLost`.
