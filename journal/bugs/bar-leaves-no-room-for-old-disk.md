# Three silent nodes and one old disk let a barred server in

**Found by** a model that wrote tests for the open bugs. A second, which checked the changed tests, saw that it came with [a fix](silent-node-blocks-bar.md). It was never released.

**How it showed.** In simulation, a bar succeeded while three members were silent. Another node went back to a disk from before the bar. The four heard only each other, and the server got a copy. One old disk is promised to be harmless.

**Cause.** A member trusts any four rosters to include the bar, and the command used up all three exceptions for silent nodes.

**Fix.** The command excuses two.

**Not built.** A rebooted node could count only once it has compared with four others. That would keep all three, but stop attaches in a cell of four members after a `vouch`.

**Cost.** `bar`, `unbar` and `remove-server` exit with 4 while three nodes are silent.

**Tests.** `MissedBarTest.norDoTwoAndOneWithADiskFromBeforeTheBar`, and `silentNodesAreCountedSinglyWhateverTheirMachines`, which fails without the fix. The other tests there keep their three silent members, as the worst case that members must bear.
