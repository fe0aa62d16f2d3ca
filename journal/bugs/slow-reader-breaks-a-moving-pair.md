# A reader on a slow link cost a moving volume its copy

**Found by** a tester, which was a model, with `testing/faults/pairs/slow-reader-breaks-a-moving-pair.sh`.

**How it showed.** A host copied a volume over 16 Mbit/s during an evacuation. The primary was fenced again and again, and the writer waited up to 7 s each time.

**Cause.** The gate passes replies at the host's pace, so 32 MiB of reads stayed in flight in QEMU. It finishes those before it changes its graph, and answers nothing meanwhile.

**Fix.** The gate gives the driver at most 2 MiB to read for one connection, or one larger read.

| option | why not |
| --- | --- |
| Keep the replies in the agent's heap | A read may be of 32 MiB, and there may be 2,048 connections |
| Hang up on slow hosts when a mirror starts | The driver changes its graph at times of its own, and they would be back by then |

**Cost.** Large reads of one connection no longer overlap in the driver.

**Limit.** One read that is far larger than the sockets' buffers, and takes its host over 5 s, can still hold QEMU up. So can a write whose host is cut off before its last byte.

**Tests.** `GateTest.driverIsGivenOnlySoMuchToReadForOneHost`, and the script.
