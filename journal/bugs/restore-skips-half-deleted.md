# `restore` and `create` said that a deleted volume exists

**Found by** a model that tested the core under load.

**How it showed.** A client was killed while it deleted 600 volumes. `restore` said that all exist, and exited 0. Up to 238 were gone.

**Cause.** A creation went by the catalog alone. The name of a deleted cell stays there until some request meets the cell.

**Fix.** A creation without a key reads the cell before it says "exists". If the cell is deleted, it frees the name and creates the volume. If the cell is silent, `create` still says "exists", and `restore` lists the volume and exits 4.

This hid the planted bug "a name is called free before the catalog frees it", since the simulator's creators now free the name themselves. That plant also
takes the new read away, which leaves the creator of 0.5.0.

**Cost.** One read for each name that exists. A cell with no quorum delays the answer by 3 s, or a bulk run's batch by 30 s.

**Test.** `ReplacementTest.aNameWhoseDeleterDiedHalfwayIsCreatedAgain`.
