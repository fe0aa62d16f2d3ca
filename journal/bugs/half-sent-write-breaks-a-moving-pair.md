# A host that is cut off in mid-write costs a moving volume a copy

**Found by** a tester, which was a model, with `testing/faults/pairs/half-sent-write-breaks-a-moving-pair.sh`.

**How it showed.** A host was cut off while it sent 1 MiB, and the secondary was evacuated 10 s later. The primary's driver failed, and the volume had one copy for up to 3 s. No write was lost.

**Cause.** The gate hands a write to the driver piece by piece. QEMU finishes its requests before it changes its graph, and answers nothing meanwhile. [A large read](slow-reader-breaks-a-moving-pair.md) does the same.

**Fix.** **Open.** These were weighed, and none was built.

| option | why not |
| --- | --- |
| Take the whole write first | It may be of 32 MiB, on each of 1,024 connections. A shared budget would let one host hold up the others, and a file would write the blocks twice |
| Split it into small requests | The gate would have to join their answers, in the code that fences writers |
| Hang up on a request that stands still for 2 s | That also cuts hosts on lossy links, and misses a write that is only slow |
| Order a mirror only while no request is half passed | The driver changes its graph at times of its own |

**Test.** The script, which is expected to fail.
