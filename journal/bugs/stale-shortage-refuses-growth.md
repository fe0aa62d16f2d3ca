# Callers say `full` for up to 10 s after the members have room

**Found by** a model that ran the soak with seed 2, after its fixes to retries. It is open.

**How it shows.** Two disks of a rack had just been full when the rack died. 24 writes then ended as `full`, and the soak's judge counts that as a stall. Promotes are not refused.

**Cause.** A node tells of a shortage only while it lasts, so a caller keeps the last word for 10 s. The manual says so, but the soak requires an answer while only one rack is down.

**A fix that was not built.** A caller could forget a shortage at that node's next reply without one. A node that dies while it is full would still be remembered.

**Test.** `FullNodesTest.aVolumeGrowsOnceItsMembersHaveRoomAgain`, an expected failure.
