# A barred server got copies after an eighth machine had joined in a cut

**Found by** a model that tested the fixes to bars. It came with [one of them](silent-node-blocks-bar.md), and was never released.

**How it showed.** Six nodes on three of seven machines were cut off, and an eighth machine joined. `bar` exited with 0. Clients then reached the six, and the server got a copy of 4 of 4 volumes.

**Cause.** From eight machines on, a bar could miss three machines and not only three nodes. Each party judged that by its own roster. The six knew of seven machines, so they counted nodes, and trusted each other.

**Fix.** The shortcut is deleted: everyone counts nodes.

**Cost.** `bar`, `unbar` and `remove-server` exit with 4 while four nodes are silent, even on one machine.

**Test.** `MissedBarTest.silentNodesAreCountedSinglyWhateverTheirMachines`.
