# A death beside a slow spare gave a rack a majority

**Found by** a model that tested the fixes to repair.

**How it showed.** A node died while the spare in its rack lost half its packets. Afterwards over 440 of 2,000 volumes that awaited an attach depended on one rack.

**Cause.** Repair took a second-best newcomer in place of a slow one, whatever shape that gave.

**Fix.** The same as for [a wiped rack](wiped-rack-gives-another-a-majority.md).

**Left.** If the spare is taken for dead, repair has no better choice, and the cell keeps that shape until its attach. Letting such a cell move when that removes a majority has not been tried. `NeglectTest.norOneThatIsTakenForDeadForAWhile` is the expected failure.

**Cost.** As there.

**Test.** `NeglectTest.norDoesASlowSpare`.
