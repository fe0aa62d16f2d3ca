# `up` and `down` failed after a successor took an address

**Found by** a model that tested the operator's tools.

**How it showed.** A node was retired, and its successor started on the same port. Every later `up` and `down` on that machine exited 2.

**Cause.** The list of nodes that `up` has run was read with the checks of a topology, which refuse a repeated address.

**Fix.** Its rows are checked one by one. `up` starts only the last holder of an address, and `down` still knows the earlier ones.

**Cost.** None.

**Test.** `UpAndDownTest.aSuccessorMayTakeTheAddressOfANodeThatRanHere`.
