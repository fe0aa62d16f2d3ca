# A machine that starts with a fast clock has good tokens refused

**Found by** a model that tested [the votes of machines](resumed-machine-takes-expired-token.md), which cause it.

**How it showed.** One of three machines restarted with its clock two days ahead. In three runs, 1, 4 and 0 of about 3,000 reads were refused as expired.

**Cause.** A node tells its own time until it has heard four others. If the first four answers come from two machines, its machine is half of them.

**Fix.** **Open.** None was built. A gateway could wait for a third machine when two disagree. A starting node could also tell no time, but it would then side with a paused gateway.

**Test.** The script `guards/one-fast-node-refuses-good-token` is expected to fail, but can miss its window.
