# `restore` fails beside a slow node if the spare nodes are dead

**Found by** a model that tested [the fix for a slow node](one-slow-node-blocks-recover-catalog.md).

**How it shows.** Of eight nodes one is dead, and one has syncs of 1.5 s. Six of six runs exited with 4, restored nothing and named no node. In the simulator, a plain creation among seven nodes fails beside such a disk too.

**Cause.** A creation gives a node about 1 s. A restore gives it 10 s if the roster has only seven active nodes, but that count includes dead ones.

**Fix.** While no other node could step in, a creation asks a node that has not answered for its time, which needs no disk. Each answer earns the node another second, up to 10 s. So a slow node is waited for, and a dead one is still given up after a second.
No other can step in if at most seven nodes are fit, or if a try has lately run out of them. `init` needs all its nodes, and so always waits in this way. The restore's own patient path is gone.

**Not chosen.** Always waiting 10 s, since one slow node would then set the pace of a large cluster's restore. With 2 s syncs that was about four volumes a second.

**What the earlier fix cost.** It waited for dead nodes too. With seven nodes of which one was dead, a restore of 6,000 volumes failed after about 165 s, and before after 30 to 41.

**Tests.** `ReplacementTest.soItDoesIfTheOnlySpareIsDead` and `andSoDoesAPlainCreation` failed before this.

**Checked** by a model that wrote none of it. `aRestoreWaitsForASlowNodeThatNoneCanReplace` keeps its seed, delays and assertion.
