# Silent members counted as consent to `drain` and `remove`

**Found by** a model that read the code.

**How it showed.** In simulation, a cell moved to a node, and the catalog had not heard of it. Only the former members knew, and the check passed if they were silent or busy. That matters if the node runs on a folder that lacks those seats.

**Cause.** `FormerSeats` reported the objections that it heard, and not whom it had missed.

**Fix.** It reports the unheard nodes too. Every cell that the catalog lists on four or more of them is then read, and must show that it has no seat on the leaving nodes.

**Not taken.** Requiring an answer from every node. A large fleet always has some that are dead, so no drain would end.

**Test.** `DrainTest.membersThatAreNotHeardGiveNoConsent`. It has no script.
