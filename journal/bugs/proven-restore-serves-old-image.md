# A proven restore served an old image

**Found by** a tester, which was a model, with `testing/faults/recovery/proven-restore-serves-old-image.sh`.

**How it showed.** A cluster was lost, and a primary came back on an image of the same epoch. `restore --claims` called the volume proven, and the host read old blocks. The secondary kept its newer ones, and only its log said so.

**Cause.** Claims carried no counts, and a restore resets those in `last-served`. The [wait for the peer](image-after-last-count.md) does not hold across a restore.

**Fix.** `tidepool claims` prints each copy's counts. The volume stays `open` if the saved key or the peer has heard more than the primary holds. A copy tells a count only once it is synced, so a crash leaves no true disk below it. Claims without counts are judged as before.

| option | outcome |
| --- | --- |
| Wait for the peer after a proven restore too | Not built. Restored volumes would wait for servers that have claimed but do not run. And counts would have to be believed across clusters, where names and epochs can repeat |
| Compare the counts of any two claims | It was thought to be enough, but it doubts true disks. A pair serves on without its cell, and claims are gathered one by one. In a run, the primary claimed 39, and 5 s later its peer had heard 61 |
| Compare them only if an agent has stopped | Not built. Nothing in an agent's folder shows that, as its socket and lock may be elsewhere |
| Use a peer's count only if it was saved over 10 s before both claims were read | Chosen. The key needs no such rule, as it was saved before the cell was lost |

**What is left.** An image that is newer than the saved key passes if its claims are gathered within 10 s of the peer's last count, plus what the peer's clock is ahead. If that clock is more than 10 s behind, a write between two claims can leave a true disk `open` until they are gathered again. So can [a power cut](power-cut-backdates-claimed-count.md).

**Cost.** The output has two more columns, `ignores` now always among them. Nothing waits longer.

**Tests.** `ClaimsTest.thePeersCountExposesOnlyAnImage` and `soDoesTheSavedKey`, and the script, in which `EARLY=1` leaves only the peer's count. `recovery/claims-of-a-busy-pair.sh` shows that true disks are still proven.
