# `keys retire` took a node's silence to mean no old tokens

**Found by** a model that tested keys, credentials, backups and upgrades.

**How it showed.** A server called one node each second with a token under the old key. That node's link lost 45% of its packets. `keys retire --wait 300` exited with 0, and the server's promote got a 401.

**Cause.** Each poll asks the nodes twice, and only silence to the first question was an obstacle. The wait went on until a poll came in which just the second was lost.

**Fix.** Silence to any of the questions is an obstacle.

**Cost.** None.

**Test.** `KeyObstaclesTest.aNodeThatDoesNotTellOfItsTokensMayHaveSeenOldOnes`.

**Checked** by a model that wrote none of it. The test fails if silence about tokens is no obstacle.
