# A late node put two actions in the wrong order

**Found by** a model that read `HistoryTest` for races. No ordinary run had shown it.

**Cause.** A command tells the seeds how long ago it began, and each subtracts that from its own clock when it handles the message. `actions` took the time of any one node.
On a fast machine, a short stall of that node lasts longer than a command.

**Fix.** An action gets the earliest time of its lines, as a change in `history` does. A command ends only after some node has answered, so with equal clocks the next one is dated later.

**Figures.** With 30% of these messages handled 800 ms late, `HistoryTest` failed in 1 of 6 runs before, and in none of 6 after. So few runs only show that the bug is real. `RemarkLineTest` checks the rule.

**Cost.** The seed whose clock is furthest behind now dates every action that it hears of.
