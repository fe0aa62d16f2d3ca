# After a restore from files, a removal left the server's credential working

**Found by** a model that tested the fixes to backup, restore, recovery and bars.

**How it showed.** A server's credential was revoked and issued anew. The cluster was restored from older files, and `remove-server` exited with 0. Once the name was added again, the old machine's put was granted.

**Cause.** `credential revoke` raises the generation to the time in seconds. A removal only added 1 to the roster's generation, and the restored roster had lost the revocation.

**Fix.** A removal raises the generation to the time too, by the median of seven nodes' clocks, or its own machine's if that is later. At first it went by its own alone, so a slow clock left the credential working.

**What is left.** A removal by a program of 0.7.0 still goes by its own clock.

**Cost.** One round trip, or a second if one of those nodes is silent.

**Test.** `BarTest.aRemovalEndsAGenerationThatTheRosterHasLost`, and `alsoFromAMachineWhoseClockIsSlow`.
