# After a lost decision, an agent of 0.7.0 cannot write across a cut

**Found by** a tester, which was a model, with `testing/faults/record/lost-decision-slow-write.sh`. [The proofs of credentials](rogue-holder-grants-twice.md) caused it.

**How it showed.** The nodes were cut from each other. A secondary took over through two zones, and its decision was lost. It then wrote through another pair of zones, at 10% loss. An agent of 0.7.0 had no answer to 22 and 24 of 30 puts in 10 s. A new agent had all, after a median of 2.3 s, against 0.6 s at level 5.

**Cause.** By reading, the members must decide the slot again over several relays of words, and they forget a word after a second.

**Fix.** **Open.** None was tried. Upgrading the agents before `upgrade finish` avoids it.

**Test.** The script. It passes with an agent of 0.8.0, and 0.9.0 refuses older ones.
