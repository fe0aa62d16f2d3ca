# The agent kept the old location of a volume that was created again

**Found by** a model that tested the API.

**How it showed.** After a restart in a cut, 20 of 35 promotes with a quorum in reach failed, as the saved routes led to deleted cells.

**Cause.** The name was already held, so nothing marked the file as stale.

**Fix.** [The file is compared](locations-not-saved.md), and no longer marked.

**Cost.** As there.

**Test.** The second part of `ClientAndNodesTest.theLocationsAreSavedAfterAFailureAfterAChangeAndAtClose`.
