# A quorum of a moved cell's new seats could not be shown the move

**Found by** a tester, which was a model, with `testing/faults/record/move-unprovable-to-new-quorum.sh`. [The proofs of credentials](rogue-holder-grants-twice.md) caused it.

**How it showed.** The nodes were cut from each other during a drain. An agent that reached the newcomer and three staying members got no answer for 10 of 190 moved cells, and one of 0.7.0 for 17 of 68.

**Cause.** Only a quorum of the old seats could prove the move.

**Fix.** Members sign the moved states that they send, and the caller [keeps the signature](rogue-holder-grants-twice.md#a-move-that-is-half-voted). A first fix believed the caller instead, which let a dishonest server have an epoch granted twice.

**Open** for a caller of 0.7.0, which waits until it reaches a quorum of the old seats or a member that has the move, or the nodes reach each other.
It keeps nothing that a dishonest server could not make up, and any server can pose as one. So a member that answers it also lets an epoch be granted twice, and a wait is the lesser harm.
In the script, 66 of its 217 promotes got no answer, and none of this release's 178.

**Tests.** `ProvenWritesTest.aQuorumOfTheNewSeatsIsEnoughAfterAMove`, whose case for 0.7.0 is an expected failure, and `evenIfTheCallerFoundTheMoveDecided`.
The script needs 0.7.0 in `OLD`, and `record/old-agent-cannot-show-move` runs it with an agent of 0.7.0.
