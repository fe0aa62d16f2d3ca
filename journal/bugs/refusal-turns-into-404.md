# A refusal of a server with no copy turns into a 404

**Found by** the model that fixed [agent-refusal-not-kept](agent-refusal-not-kept.md). It is open.

**How it shows.** A server with no copy sends a keyed write, and is refused. The volume is deleted with no key, as by the command. The retry gets a 404. The write is never applied.

**Cause.** The refusal left no receipt, so the tombstone's horizon is below its key, and the members that noted it are gone. A deletion with a key raises that horizon to its own time, and the retry is then `unknown`.

**Why it stays.** The tombstone could always take the time of the deletion. But then a keyed `create` of that name from a slightly slow clock would be `forgotten`.

**Test.** `KeyedRequestsTest.aRefusalDoesNotTurnIntoNoSuchVolume`, an expected failure.
