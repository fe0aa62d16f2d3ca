# A restarted copy waits for an empty agent of 0.7.0

**Found by** a tester, which was a model, with `testing/faults/pairs/old-peer-never-answers-restart.sh`.

**How it showed.** Both servers of an upgraded pair went down, and one was set up anew with release 0.7.0. The whole copy served nothing.

**Cause.** It [waits for its peer's answer](image-after-last-count.md), which that release never gives.

**Fix.** **Open.** That silence proves nothing, so the copy must not go on. Upgrading the agent ends the wait, and so do `bar` and `trust-copy`. The manual says so.

**Test.** The script, which needs release 0.7.0.
