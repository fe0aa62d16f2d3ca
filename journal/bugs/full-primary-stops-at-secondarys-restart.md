# A restart of the secondary stopped a volume whose primary was full

**Found by** a tester, which was a model, with `testing/faults/pairs/full-primary-stops-at-secondarys-restart.sh`.

**How it showed.** The primary dropped its secondary, and then could not save the new record. Nobody served.

**Cause.** Each save makes a new file, which needs room.

**Fix.** States are overwritten in place, after a first fix with a reserve [had failed](growing-file-eats-the-reserve.md). The agent also proves a save before it promotes.

**Test.** The script.

**Cost.** None.
