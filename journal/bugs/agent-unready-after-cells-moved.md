# The agent said that it was not ready while promotes were granted

**Found by** a model that tested the samples and the agent.

**How it showed.** All members of its volumes were replaced while it was down. For a minute after its restart, `/readyz` said `no_majority`.

**Cause.** A probe asked the catalog only as its second ran out, and the next probe took another volume with a stale location.

**Fix.** A probe that is unanswered after 250 ms asks the catalog and follows the cell. The held route is corrected too.

**Cost.** Two more look-ups for a probe of a silent cell. The other saved locations still wait for their use, or for the refresh of every 10 minutes or so.

**Test.** `AgentTest.isReadyThoughAllSavedLocationsAreStale`. On real nodes, 10 of 10 probes are now ready.
