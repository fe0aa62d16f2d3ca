# A removed server became a secondary

**Found by** a model that tested access and bars.

**How it showed.** An `attach` of a server landed while `remove-server` ran, and both were `ok`, in 39 of 60 tries. The volume could not fail over, and its primary could not be barred.

**Cause.** Barred and removed were two rules. A removal searched first and marked afterwards, with no second search. Members vetoed both kinds of server,
but `Eviction` knew only of bars, so it kept promoting the removed copy.

**Fix.** `RosterView.shutOut` is the one test for both. A removal now goes on as a bar does: it has every node save the mark, searches every vote, closes open slots and hands volumes over.
`ShutOut` has the one rule for success. If a volume named the server meanwhile, the answer is `in_use`, and says that the server is removed.
`bar` and `remove-server` take a removed name, so either can be run again. A removal keeps a bar, or an old list of servers would lift it.

| Option | Trouble |
| --- | --- |
| Bar, search, and take the bar back if the server is in use | It refuses a live server's promotes meanwhile, and could lift a real bar |
| A third mark, which refuses only new copies | Nodes of 0.5.0 ignore it, and a command that dies leaves it behind |
| **Remove, and then evict** | Chosen. A server that won the race loses its new copies |

We reasoned about the first two, and built neither.

**Cost.** Two more searches. `remove-server` exits with 4 while any node is silent, as one vote of a node that lacks the mark can be forced through.
Reading the code showed that `unbar` ignored such nodes, whose stale veto can be stored as a keyed request's answer. It now exits with 4 too.

**Tests.** In `BarTest`: `noRemovalSucceedsBesideAnAttach`, `aRemovalClearsAwayALoneVote`, `aVolumeThatNamesARemovedServerCanBeTakenFromEitherCopy` and
`aRemovalOrAnUnbarThatMissesANodeIsUnknownUntilItIsRepeated`.
