# A restart of the secondary stopped a volume whose primary was full

**Found by** a tester, which was a model, with `testing/faults/pairs/full-primary-stops-at-secondarys-restart.sh`.

**How it showed.** The primary dropped its secondary, and then could not save the new record. Nobody served.

**Cause.** Each save makes a new file, which needs room.

**Fix.** The agent keeps 256 KiB in reserve, and gives it up when such a save fails. It also proves a save before it promotes.

**Test.** The script.

**Cost.** 256 KiB for each server.
