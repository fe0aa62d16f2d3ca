# The retry of a granted promote was refused if its key was ahead

**Found by** a model that tested the HTTP and gRPC API.

**How it showed.** A promote with a key 30 s ahead was granted. After an attach and 64 writes its retry was refused, and after a deletion it got a 404.

**Cause.** A key that is ahead gets the present as its stamp, anew in each try. So the cell took the retry for a first try.

**Fix.** With a replaced stamp, a refusal is passed on only if it is true of all tries: the epoch is still current, the next record names another server, or the cell has dropped no receipt. Otherwise the answer is `forgotten`.

**Cost.** A server with a fast clock that was deposed two or more epochs ago may get `forgotten`, and must read the volume.

**Still open.** A retry that comes once the key's time has arrived looks like a first try from a right clock, and is refused. So is the retry of a try that a node ran before it knew the time. The record in that refusal is right.

**Test.** `KeyedRequestsTest.aPromoteFromAFastClockIsNotRefusedOnceItsGrantIsForgotten`, and `norOnceItsKeysTimeHasCome`, which is expected to fail.
