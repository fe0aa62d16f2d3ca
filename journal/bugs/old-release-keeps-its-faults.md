# Programs of an earlier release keep its faults

**Found by** models that tested [upgrades](../protocol-level.md) and [mixed clusters](../independent-check.md#a-client-of-040-hears-no-veto). It cannot be fixed in this release.

**How it shows.** Until they are replaced, nodes, agents, clients and commands of 0.5.0 have the faults that the changelog lists as fixed.
Nodes of 0.4.0 can also answer wrongly with one old disk, miss volumes in lists, and take barred servers and revoked tokens.
A client of 0.4.0 cannot read a veto. So its attach or promote of a barred server waits for its timeout, and holds up its other calls to that volume.

**Cause.** The faults are in the released programs.

**Test.** None fails for it, since no change to this code could make one pass.
