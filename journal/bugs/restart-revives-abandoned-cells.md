# A restart makes abandoned cells count again

**Found by** a model that checked a record of requests under faults.

**How it shows.** 30 creates were each sent to 5 nodes at once. `status` counted 94 cells, and 209 after each node had been restarted. A node's death then took 186 swaps, against 75 with no lost races. No volume answers wrongly.

**Cause.** A node notes only in memory that a cell lost the race for its name, and forgets it at a restart or a change of seats. Only the scrub finds a whole cell again, which can take hours, and the row is dropped 10 minutes later. Until then it is mended like any other, even while it is set aside.

**Fix.** The note now rests on [a proof that defeats a late claim](../leftovers.md), so it can be saved. These had been rejected before, by reading:

- Setting aside each cell that `NameIndex` does not find in the catalog. A slow creator or a suspended `recover` may still claim it, and reports and retries of repair would then leave out a real volume.
- Asking for the proof that the clean-up uses, just after a start. That defeats a creator that has yet to claim its cell, which is why it waits 10 minutes.
- Saving the note. A cell can be set aside just before it is claimed, and a restart would no longer undo that mistake.
- Mending such cells last, which would neglect a real volume after the same mistake.

**Test.** `LeftoverTest.norAreTheyAfterARestart`.

