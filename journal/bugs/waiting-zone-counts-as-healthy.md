# The metrics counted the cells of a zone that cast no vote as healthy

**Found by** reading, when [renewal](../five-until-renewed.md) was built.

**How it showed.** A zone rebooted behind a cut, and waited for a word from another. `tidepool_cells` gave its cells four healthy members.

**Cause.** Its nodes published their seats as suspect, and seven suspects are a quorum. That they did not vote at all was not published.

**Fix.** A node that still waits after its first round of asking publishes its seats as withheld.

**Cost.** One more change of the roster for each such node.

**Test.** `RebootTest.theCellsOfAZoneThatBootsBehindACutAreNotCountedAsHealthy`.
