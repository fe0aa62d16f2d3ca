# Links that flapped in one zone stopped repair in another

**Found by** a model that tested under stress. The last three faults below were found by reading, and then shown in simulation.

**How it showed.** One node was cut off from its zone, and three links flapped in another zone. A node died, and its 172 cells stayed short for over a minute.

**Cause and fix.** Each wait below had one timer for the whole cluster, which any node could push on for ever.

| what waited | now |
| --- | --- |
| A death that was reported with others was held until no such report had come for 5 s | It is held for 5 to 10 s from its own report. A node that flaps prolongs nothing |
| The next driver stepped in only after 2 s without news | [Each cell has its own clock](chaos-neglects-cells.md) |
| A renewal waited for a silent member for as long as any held node kept returning | Only a node's first return counts |
| Moves waited until no node had changed for 20 s | A node's third and later changes put nothing off |

Drained nodes that were stopped also counted as an outage. Once they were half of the roster, every node took itself for cut off, and nothing was repaired.
They now count towards no outage or cut, and are not asked to testify.

**Cost.** An outage that takes over 10 s to reach half a rack has its first nodes replaced. So has a rack that falls silent while it is being drained, without the hold of 10 minutes.

**Test.** `NeglectTest` has a case for each.
