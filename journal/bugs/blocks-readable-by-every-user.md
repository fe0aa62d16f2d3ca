# Every user of a server could read its blocks

**Found by** a tester, which was a model, with `testing/faults/lifecycle/blocks-readable-by-every-user.sh`.

**How it showed.** On a data folder that existed before the agent, `blocks.raw` had the mode 644, in folders of mode 755.

**Cause.** Only a folder that the agent made itself was private, and the driver inherited the shell's umask.

**Fix.** The agent sets `volumes/` to the mode 700 at each start, which also covers existing blocks. Its drivers inherit the umask 077.

**Test.** `SupervisorTest.folderOfAnEarlierReleaseBecomesPrivate`.

**Cost.** A backup job that read the images as another user must now run as the agent's.
