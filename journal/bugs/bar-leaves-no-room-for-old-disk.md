# Three silent nodes and one old disk let a barred server in

**Found by** a model that wrote tests for the open bugs. A second, which checked the changed tests, saw that it came with [a fix](silent-node-blocks-bar.md). It was never released.

**How it showed.** In simulation, a bar succeeded while three members were silent. Another node went back to a disk from before the bar. The four heard only each other, and the server got a copy. One old disk is promised to be harmless.

**Cause.** A member trusts any four rosters to include the bar, and the command used up all three exceptions for silent nodes.

**Fix.** Four rosters are enough only if none of their nodes can have forgotten a bar, and otherwise it takes five (`Sources`). A node can have from a reboot until it has pulled from four others, unless an operator vouches for it.
The rule serves a member's own check, the words that a caller carries, and a newcomer's introduction.

**A first fix** let the command excuse only two silent nodes. A minority of three then stopped `bar` and `remove-server`.

**Cost.** A rebooted node needs four other nodes, not three, before it votes for an attach. Its seats need a quorum of five anyway. It stores one more row until then.

**Tests.** In `MissedBarTest`: `nodesThatMissedItOrHaveOlderDisksGiveTheServerNoCopy`, `norDoesAMemberWithAnOlderDiskThatHearsOnlyThoseThatMissedIt` and `fourRebootedMembersAloneGrantAnAttachOnceTheyAreVouchedFor`.
