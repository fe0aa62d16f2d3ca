# After a second loss, `recover catalog` gave names to older cells of a killed `restore`

**Found by** a model that tested the operator's tools after a loss.

**How it showed.** A restore was killed and run again. Its volumes failed over, and lost their majority. `recover volumes` had sealed them when more nodes died. After the next recovery, 9 and 12 of 3,000 volumes had their deposed primary, no keys and a lower epoch, with no note.

**Cause.** The rebuild ranked "not sealed" above the epoch, since it seals the losers too. The [two](recover-prefers-unclaimed-cell.md) [earlier](recover-tie-goes-to-killed-restore.md) fixes each listed one way in which a cell looks unclaimed, and this was a third.

**Fix.** `Rivals` turns the question round. It finds the last cell that is known to have had the name: the entry names it, or a client wrote to it. Another cell must show that it can have followed that one, by a higher epoch and by the stamps that an heir takes over. A holder with its majority has no heir.
The seal of `recover volumes` now counts as a write, and bears the recovery's time. So an unwritten volume keeps its name too, and only a cell that was made after the seal can replace it.

**Found on the way.** A seal made a pending vote of repair look like a client's write.

**Still open.** A guess is left where no survivor shows a write or a seal, or the end of the last holder. The name is then listed. A read that closes an open slot of repair also counts as a write.

**Cost.** None. A seal has the same form as before.

**Test.** `ShardRebuildTest.aSealedCellKeepsItsNameFromAnOlderOneThatNeverHadIt`, and the four after it.
