# A quorum of a moved cell's new seats could not be shown the move

**Found by** a tester, which was a model, with `testing/faults/record/move-unprovable-to-new-quorum.sh`. [The proofs of credentials](rogue-holder-grants-twice.md) caused it.

**How it showed.** The nodes were cut from each other during a drain. An agent that reached the newcomer and three staying members got no answer for 10 of 190 moved cells, and one of 0.7.0 for 17 of 68.

**Cause.** Only a quorum of the old seats could prove the move.

**Fix.** A member that knows of a vote for a move, and has had no proof for half a second, takes a holder's carried state. That leaves [a gap for a dishonest server](rogue-holder-grants-twice.md#what-is-left).

**Test.** `ProvenWritesTest.aQuorumOfTheNewSeatsIsEnoughAfterAMove`, and the script, which needs 0.7.0 in `OLD`.
