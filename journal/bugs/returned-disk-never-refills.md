# A disk that returned after a refill never took its seats back

**Found by** a model that tested rejoining and refill on real processes and disks.

**How it showed.** Three nodes started on empty folders by mistake, refilled, and were put back on their right folders. None refilled again, and one more reboot stopped every cell.

**Cause.** Five places asked whether this disk had *granted* a seat, where they should have asked whether it still *holds* it. A fill outranks the grant.

**Fix.** `KnownFills.holdsSeat` is the one answer. A refill begins whenever a later fill ends one of the node's seats, and whenever the roster shows that the node last ran on another disk.
A node also used to ignore any word of a fill by one of its own incarnations. It now takes that word as an unfinished claim, so a crash in mid-claim cannot leave it believing in a seat that tallies drop.

**A new danger, and its guard.** If four nodes go back to their earlier disks together, each lists seats that it does not yet know to be void. A claim on that word would end the refilled disks, which still hold the cell.
So a seat that has been refilled before is first claimed as a *trial*: the same request with no fill, which only reads. The real claim follows only if those answers are a quorum. Nodes of 0.7.0 answer a trial correctly, so no new protocol level is needed.

**Not taken.** A bound on the claims for each seat, against two clones that outbid each other. Both must reach four partners, whose gossip makes one of them give up the name, and rounds are up to 16 s apart meanwhile. A bound would have been one more way to give up an owed refill.

**Model.** `rejoin.pml` has the step `reclaim`. With seven members and the refilled disk still running it is safe, in 468,900 states. The planted fault, a disk that votes under its new fill at once, is caught.

**Test.** `RefillTest.aDiskThatReturnsAfterARefillTakesItsSeatsBack` fails without the fix, with and without the node's mark. `fourDisksThatReturnTogetherLeaveTheRefilledOnesTheirSeats` fails without the trial. The script is `rejoin/returned-disk-never-refills`.

**Cost.** One more round trip for a seat that is refilled twice before a swap renews it.
