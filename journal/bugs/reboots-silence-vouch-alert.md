# After four reboots, waiting cells left the metric

**Found by** a model that tested disks and reboots.

**How it showed.** `tidepool_cells_awaiting_vouch` fell to 0 at the fourth reboot of four members that still waited.

**Cause.** A node published its newest four incarnations, and in a [loop of reboots](reboot-loop-voids-good-disks.md) those hold no seat. Others took the real seats for lost.

**Fix.** It also publishes up to 16 incarnations that hold seats.

**Cost.** A longer setting in the roster, on such a node.

**Test.** `RebootTest.fourMembersInALoopOfRebootsKeepTheirSeatsAndShowThatTheyWait`.
