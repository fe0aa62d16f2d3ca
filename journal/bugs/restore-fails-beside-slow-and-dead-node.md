# `restore` fails beside a slow node if the spare nodes are dead

**Found by** a model that tested [the fix for a slow node](one-slow-node-blocks-recover-catalog.md). It is open, and no fix was tried.

**How it shows.** Of eight nodes one is dead, and one has syncs of 1.5 s. Six of six runs exited with 4, restored nothing and named no node. In the simulator, a plain creation among seven nodes fails beside such a disk too.

**Cause.** A creation gives a node about 1 s. A restore gives it 10 s if the roster has only seven active nodes, but that count includes dead ones.

**What helps.** Remove the dead node, or add one.

**Not chosen.** Always waiting 10 s, since one slow node would then set the pace of a large cluster's restore. With 2 s syncs that was about four volumes a second.

**What the earlier fix cost.** With seven nodes of which one is dead, a restore of 6,000 volumes fails after about 165 s, and before after 30 to 41. By reading, that grows with the backup. Its progress counts the volumes tried as restored.

**Tests.** `ReplacementTest.soItDoesIfTheOnlySpareIsDead` and `andSoDoesAPlainCreation` are expected failures.

**Checked** by a model that wrote none of it. `aRestoreWaitsForASlowNodeThatNoneCanReplace` keeps its seed, delays and assertion.
