# The retry of a granted promote was refused if its key was ahead

**Found by** a model that tested the HTTP and gRPC API.

**How it showed.** A promote with a key 30 s ahead was granted. After an attach and 64 writes its retry was refused, and after a deletion it got a 404.

**Cause.** A key that is ahead gets the present as its stamp, anew in each try. So the cell took the retry for a first try.

**Fix.** With a replaced stamp, a refusal is passed on only if it is true of all tries: the epoch is still current, the next record names another server, or the cell has dropped no receipt. Otherwise the answer is `forgotten`.

**Cost.** A server with a fast clock that was deposed two or more epochs ago may get `forgotten`, and must read the volume.

**The second fix.** A retry that came once the key's time had arrived still looked like a first try from a right clock. So a try with a replaced stamp now [marks its key](refused-keyed-promote-granted-later.md) at the members, without waiting for them.
A refusal that is not true of all tries is passed on only if a majority has no such mark. That costs a deposed server's keyed promote one more round trip.

**Not built.** Trusting no stamp at all needs no marks, but then the usual deposed primary would get `forgotten` in place of its refusal.

**Test.** `KeyedRequestsTest.aPromoteFromAFastClockIsNotRefusedOnceItsGrantIsForgotten`, `norOnceItsKeysTimeHasCome`, `norIfTheMembersHaveRestartedBeforeThatTime` and `norIfTheyHaveBeenReplaced`.
