# A death beside a slow spare gave a rack a majority

**Found by** a model that tested the fixes to repair.

**How it showed.** A node died while the spare in its rack lost half its packets. Afterwards over 440 of 2,000 volumes that awaited an attach depended on one rack.

**Cause.** Repair took a second-best newcomer in place of a slow one, whatever shape that gave.

**Fix.** The same as for [a wiped rack](wiped-rack-gives-another-a-majority.md).

**Second fix.** If the spare is taken for dead, repair has no better choice, and the cell kept that shape until its attach. A whole cell that awaits an attach now moves one seat at a time while that makes a majority smaller.
Placing it afresh was not chosen, as that would pull a cell of two zones into its one copy's zone. On real processes, after a pause of 20 s of a rack's last node, 4 of 4 attaches were granted with the other rack stopped, where none had been.

**Cost.** Such a cell may move again after its attach. A majority in the rack or zone of its only copy stays until then, as it looks like that of a volume whose copies shared it.

**Tests.** `NeglectTest.norDoesASlowSpare`, `norOneThatIsTakenForDeadForAWhile` and `aMajorityEndsOnceARacksLastNodeIsQuickAgain`. The second once looked as soon as the cells were whole, when no better shape was possible. It now asks for both within the same 300 s.

**The first fix was checked** by a model that wrote none of it. Its test fails without the fix, in 163 of 1,000 cells. Its fault had been changed twice after it failed, and both earlier forms showed what was left.
In the first, a rack's last node has a slow core, is taken for dead, and loses its seats. On real processes a pause of 20 s does that too, and attaches then failed when a rack with no copy stopped.

**The changed test was checked** by a model that wrote none of it. `norOneThatIsTakenForDeadForAWhile` is looser than it was, as it allows a majority for a while. Its old form is back as the expected failure `notEvenUntilItIsBack`: when the cells are first whole, all 1,000 that await an attach have a majority in one rack, though the spare runs. Seed 1 showed that until other changes to repair. Of five seeds only 3 then did, so it runs 1 to 3.
`aMajorityEndsOnceARacksLastNodeIsQuickAgain` now looks at all racks only after the attaches. The same model kept its old form as the expected failure `alsoInTheRackOfTheOnlyCopy`.

**Third fix.** One seed in eight still gave a majority. The spare's queue showed why: large catalog writes filled it for 2 s, so it missed its pings and was taken for dead, though it was answering those writes all along.
A peer took only a reply that told of a queue as a sign of life, and a node learns of its queue late. Now any reply from the suspect counts, for the observer too.
Seeds 7 and 22 fail without that. With it, none of 22 seeds gives a majority, and `norWithUnluckyTiming` is no longer an expected failure. It was not run on real processes. A node that answers nothing for 1.6 s is still replaced, by the best node that is left.
