# A write from an old connection overwrote a newer one

**Found by** a tester, which was a model, with `testing/faults/blocks/old-connection-overwrites.sh`.

**How it showed.** A host lost its network with a write under way, and its `connect` was restarted. The guest repeated the write and then wrote the block again. Ten seconds later the first write landed on both copies.

**Cause.** The host's kernel went on sending what the closed socket held, and the primary served the old connection beside the new one.

**Fix.** The gate numbers the connections that may write. A request of a later one waits until the driver has answered the earlier one's writes, and the earlier one gets no further write through. See [the design](../gate.md).

**Test.** `GateTest.writeThatWasHeldUpNeverFollowsALaterConnection`, the two cases after it, and `gate.pml`.

**Cost.** A second connection of a writer breaks the first at its next write. A guest with `reconnect-delay` connects again.
