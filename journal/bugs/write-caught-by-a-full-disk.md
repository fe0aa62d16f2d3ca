# A write waited out its timeout if its members ran out of room between its two phases

**Found by** CI's run with the kernel's faults, once, on a machine with a load of 100. A model traced it.

**How it showed.** A file system was filled to the last byte, and a batch of puts had not ended 4 s later. The nodes' logs show that seven of nine noticed the full disk within 0.2 s of each other.
Twelve real runs of that scene alone did not repeat it. So the cause is inferred from those logs, and shown in simulation.

**Cause.** The members promised while they still had room, and then refused their votes. Each new round found the slot free and proposed the write again, since a write that is proposed was never given up for room: it can end only in doubt.
So it ended in doubt all the same, at its timeout, and the client's later writes to that volume waited behind it.

**Fix.** Once a vote has been stuck for half a second and members say that they have no room at all, the write ends as unknown, with the reason `full`. If any member shows a vote for it, it is finished, as before.

| other option | why not |
| --- | --- |
| Begin the next round at the first refusal | We built this first. It changed nothing, as that round proposed the write again |
| Send it as a failover, which full members grant | It would spend the room that is kept for failovers |

**Test.** `FullNodesTest.aWriteEndsSoonIfMembersRunOutOfRoomMeanwhile` fills the members at 60 moments of a write.
