# A waiting `keys` step missed a node that joined

**Found by** a model that tested the fixes of key rotation.

**How it showed.** A node joined with the old cluster file while `keys activate --wait` waited. The command exited with 0, and the node was shut out.

**Cause.** The step read the list of nodes once, before its wait.

**Fix.** It reads the list for each round. Before it calls a step safe, it fetches a roster with every confirmed change, and checks that it has asked all of those nodes.

**Cost.** One pull of the roster for each round.

**Tests.** `UpkeepTest.aKeyIsNotActivatedWithoutANodeThatJoinedDuringTheWait` and `KeyObstaclesTest.aNodeThatJoinedDuringTheQuestionsWasNotAsked`.
