# One bad sector kept a node from starting

**Found by** a model that tested disks and reboots.

**How it showed.** A spare segment had an unreadable block. Every start exited with 70.

**Cause.** Any read error ended the start.

**Fix.** A file that fails is read again a block at a time, and what still fails counts as damaged bytes. The chain and the mark then judge the log.
With no mark, a bad block where the log may go on would pass for a torn tail, so the folder then counts as a copy. A file with a bad block is not used again.
A file that does not open, or a folder in which no segment can be read, still ends the start.

**Cost.** None.

**Test.** `VerdictTest.aBadSectorInASpareCostsNoRow`, `aBadSectorAtTheEndOfTheLogIsNoTornTail` and `aDiskThatGivesNothingIsLeftAlone`.
