# A restore erased an owner's key that was called `last-served`

**Found by** a model that tested the fixes of restore and recovery.

**How it showed.** The key was gone or replaced after a `restore` that exited with 0. 0.7.0 kept it.

**Cause.** A revival reset the supervisor's key in every volume, whatever it held.

**Fix.** It resets only a value in the supervisor's form, and adds the key to no other volume. An owner's `restored-from` stays too, and such a volume gets no mark.

**Tests.** `RevivedKeysTest.anOwnersValuesStayWhateverTheirKeys`.
