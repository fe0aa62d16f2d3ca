# A death beside a slow spare gave a rack a majority

**Found by** a model that tested the fixes to repair.

**How it showed.** A node died while the spare in its rack lost half its packets. Afterwards over 440 of 2,000 volumes that awaited an attach depended on one rack.

**Cause.** Repair took a second-best newcomer in place of a slow one, whatever shape that gave.

**Fix.** The same as for [a wiped rack](wiped-rack-gives-another-a-majority.md).

**Left.** If the spare is taken for dead, repair has no better choice, and the cell keeps that shape until its attach. Letting such a cell move when that removes a majority has been tried only in the check below. `NeglectTest.norOneThatIsTakenForDeadForAWhile` is the expected failure.

**Cost.** As there.

**Test.** `NeglectTest.norDoesASlowSpare`.

**Checked** by a model that wrote none of it. The test fails without the fix, in 163 of 1,000 cells. Its fault had been changed twice after it failed, and both earlier forms show what is left.
In the first, a rack's last node has a slow core, is taken for dead, and loses its seats. On real processes a pause of 20 s does that too, and attaches then failed when a rack with no copy stopped.
That form is now the expected failure `aMajorityEndsOnceARacksLastNodeIsQuickAgain`, which passed in a trial that let such cells move. `norOneThatIsTakenForDeadForAWhile` did not: its spare stays slow, and it looks as soon as the cells are whole.
