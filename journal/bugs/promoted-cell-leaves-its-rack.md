# A well-placed cell that awaited an attach gave up its own rack's majority

**Found by** a model that tested [the fix for a rack's majority](slow-spare-gives-a-rack-a-majority.md), which caused it. No release had it.

**How it showed.** Both copies were in a rack of four nodes, and the volume had failed over. A rebalance moved one of the four seats away. When the rack was cut off, 0 of 40 attaches inside it were granted, against 40 before that fix.

**Cause.** The gain of a move was judged by where the new members suggested that the copies are. With three left in the rack, the old shape looked like a bad majority.

**Fix.** The move must also lessen a majority by what the present members suggest, and only the three rules on majorities count. The script then had 40 of 40.

**A changed test.** `NeglectTest.aMajorityEndsOnceARacksLastNodeIsQuickAgain` then failed, with 452 majorities in the rack of the only copy. It had passed only through this bug, since such a cell looks like one whose copies shared that rack.
We argued that this majority costs nothing, as the rack's death takes the only copy too. That was wrong, as the cost shows. The test now asks for none in the rack with no copy, and after the attach for none at all.

**Cost.** A majority that repair put beside the only copy stays until about 10 s after the attach. A model that tested this fix paused a rack's only node for 20 s, attached a minute later, and killed the primary's rack 3 s after that.
Of 40 promotes, 15 and 17 hung. None did just before this fix, and 24 before both fixes. In a variant without a put, 0 to 22 hung, and none before both fixes, when the majorities stayed in the rack with no copy.
It judged the changed test weaker, and advised keeping the fix, since this bug needs no earlier fault. The test's old form is the expected failure `alsoInTheRackOfTheOnlyCopy`.

**Test.** `NeglectTest.aMajorityBesideTheOnlyCopyStays`.
