# `keys retire` passed while a lagging agent was cut off

**Found by** a model that tested keys, credentials, backups and upgrades.

**How it showed.** The command was waiting for an agent with only an old credential. Its server was cut off, and 42 s later the key was retired. After the cut the agent could not fail over.

**Cause.** The command went by 60 s of quiet, of which an idle agent uses up to 45.

**Fix.** A server that has shown no newer credential is an obstacle for five times that, which is as long as nodes remember it.

**Left.** A longer cut still passes. Waiting for every server in the roster would never end, as some use tokens and some are dead.

**Cost.** A server that died under the old key delays the step by four minutes more.

**Test.** `KeyObstaclesTest.aServerThatHasGoneQuietCountsUnlessItHasShownANewCredential`.

**Checked** by a model that wrote none of it. The test fails without the longer wait.
`KeyObstaclesTest.soDoesOneThatHasBeenCutOffForFiveMinutes` is the expected failure for what is left.

**The expected failure was checked** by a model that wrote none of it. It fails because the server is no obstacle after 300 s of quiet, as it is after 72.
