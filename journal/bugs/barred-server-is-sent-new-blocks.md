# A barred server was sent the blocks written since its bar

**Found by** a tester, which was a model, with `testing/faults/pairs/barred-server-is-sent-new-blocks.sh`.

**How it showed.** A secondary stopped cleanly, was barred, and started again within a minute. Its primary sent it all that had changed.

**Cause.** Only the choice of a new recruit looked at bars. A returning peer, a named secondary and a copying under way did not.

**Fix.** A primary asks a node about any server that the record does not name. It sends the first block only after a yes, asks again every 2 s, and ends the link at a no. A cordoned server still gets its own copy back, as a cordon takes no copy away.

**Test.** `CopyTest.barredServerThatReturnsIsSentNothing`.

**Cost.** One round trip before each copying. A copying that is under way goes on for about 2 s after a bar, or for as long as no node answers.
