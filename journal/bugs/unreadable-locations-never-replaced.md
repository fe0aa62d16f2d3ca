# A locations file that could not be read was never replaced

**Found by** a model that tested the samples and the agent.

**How it showed.** A running agent left such a file as it was, so after a kill it would start with no locations.

**Cause.** The periodic save first read the file to compare it, and gave up if that failed.

**Fix.** A file that cannot be read counts as different.

**Cost.** None.

**Test.** `AgentTest.replacesLocationsThatItCannotRead`.
