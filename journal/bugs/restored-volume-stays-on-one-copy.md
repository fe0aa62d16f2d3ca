# A restored volume got no second copy until a host opened it

**Found by** a tester, which was a model, with `testing/faults/lifecycle/restored-volume-stays-on-one-copy.sh`.

**How it showed.** A minute after a forced deletion and a restore, the volume still had one copy.

**Cause.** The agent forgot the copy while the name was absent, and news of a volume woke only copies that it remembered.

**Fix.** News that the server holds a volume also wakes a copy that has a folder.

**Test.** The script.

**Cost.** None.
