# Three cells stayed one member short after all faults had ended

**Found by** [the last check of the promises for 0.8.0](../promise-check-0.8.0.md), once.

**How it showed.** Twelve nodes went through 28 faults, one at a time. In the last, a node could send nothing for 10 s, and repair replaced it.
A minute after its return, every node was up, but `status` counted 3 of 473 cells as short of one member and queued. No node logged any repair in that minute. Every volume answered, and no answer was wrong.

**Cause.** We did not see which cells they were, so this is the cause of a like case. A random series of single faults on twelve simulated nodes, beside creations and deletions, showed the same once in about 60 seeds.

1. A member missed a deletion. The others dropped their rows, and its own stayed for the scrub, which takes up to 6 hours.
2. Another member rebooted, rejoined, and renewed all the seats that it held.
3. `status` asks each node which earlier incarnations it has seats of. That node had none, so the row's seat counted as lost, and the cell as short.
4. Repair goes by the roster, which still said that seats of that incarnation had rejoined. So it saw no need, and never asked the catalog about the row.
5. The row's renewal and moves failed again and again. They were the "queued" tasks, and they logged nothing.

So no wake-up was missed, which was our first guess. Two counts disagreed, and only trouble in one of them set off the question to the catalog.

**Fix.** A swap of any kind that fails puts its row in doubt, as only failed mending did. So does a count for `status` that finds a lost seat. The catalog then shows the row to be a leftover, or behind, within a second.
As a guard against lost tasks, a node with cells in need offers them to its queue again every 30 s.

**Test.** `LeftoverTest.aMissedDeletionIsNotShortOfAMemberThatHasSinceRebooted` fails without the fix. The first sighting was in `ONLY=single testing/faults/record/all.sh 2027`.
