# The standing vouch did not apply to four members on two machines

**Found by** a model that tested disks and reboots.

**How it showed.** Eight nodes ran two to a machine, with the standing vouch on. After a power cut two machines returned, and no cell committed.

**Cause.** A node believed the setting only after comparing rosters with three nodes of other machines. These had two.

**Fix.** Three peers now do, if one is on another machine. That alone would be unsafe: a restored machine could learn "on" from the two nodes that an `off` had missed.
So `off` now succeeds only if fewer nodes are silent than any node needs from other machines.

**Cost.** Where a machine has two nodes, `off` exits with 4 if two are silent, and where one has more, if any is. Two machines that are restored together can now confirm each other.

**Test.** `RebootTest.theStandingVouchAppliesToFourMembersOnTwoMachines`.
