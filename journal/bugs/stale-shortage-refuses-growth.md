# Callers said `full` for up to 10 s after the members had room

**Found by** a model that ran the soak with seed 2, after its fixes to retries.

**How it showed.** Two disks of a rack had just been full when the rack died. 24 writes then ended as `full`, and the soak's judge counts that as a stall. Creation had the same fault.

**Cause.** A node tells of a shortage only while it lasts. A caller kept the last word for 10 s, and refused by it.

**Fix.** A write is refused only by a notice that answers its own first phase. A remembered one only makes growth wait up to 100 ms for a new one, as the full member may be slower than the quorum. A creation that has no other nodes asks those that were full again.

**A wrong guess.** A reply without a notice was first taken to mean room. But the two are separate messages, and the simulator delivered them out of order, so writes got past a full member.

**Cost.** A caller's first growing write after a shortage takes 100 ms more. A full member that is over 100 ms slower than the quorum no longer stops growth, and past 90% it stays behind.

**A later fix.** One creation asked only about 21 nodes again, since each seven used up one of its rounds. With 30 full nodes and 10 that had room again, it failed. Asking again now costs no round, and each node is asked once.

**Test.** `FullNodesTest.aVolumeGrowsOnceItsMembersHaveRoomAgain`, and the three after it.
