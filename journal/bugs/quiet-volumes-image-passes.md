# An image of a quiet volume passed, however old it was

**Found by** a tester, which was a model, with `testing/faults/pairs/quiet-volumes-image-passes.sh`.

**How it showed.** A host wrote once after a quiet time, and both servers died at once. One started on an image from that time, and overwrote the other. `pairs/primarys-image-overwrites-good-copy` shows the same with both servers started together.

**Cause.** Counts followed the writes by up to half a second, so nobody had heard one above the image's.

**Fix.** After a second with no write, the gate holds the next until both copies have saved new counts of their own and of each other. It waits for the cell's put too, if the server has a turn free. Raising counts by the clock would need no wait, but would keep idle disks and cells busy, and miss an image from just before the write.

**Test.** `EvidenceTest.imageFromQuietTimeGivesWayThoughBothDieAtTheNextWrite`, `imageFromQuietTimeServesNothingAlone` and `LullTest`.

The script once failed in 23 runs, as the volume did not get two copies again. The cause was not seen. But that is what follows if the put of the counts is late: the image goes on alone, and the other copy keeps its newer blocks. The image now [waits for its peer](image-after-last-count.md), so the script no longer depends on that put.

**Cost.** That write waits for three small synced files and a put, and never for over 0.5 s. Its median rose from 4 to 12 ms, in 15 writes each on ext4 in memory, on 5 shared cores. A real disk adds its time for six syncs. Later writes wait for nothing.
