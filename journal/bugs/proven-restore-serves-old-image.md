# A proven restore can serve an old image

**Found by** a tester, which was a model, with `testing/faults/recovery/proven-restore-serves-old-image.sh`.

**How it showed.** A cluster was lost, and a primary came back on an image of the same epoch. `restore --claims` called the volume proven, and the host read old blocks. The secondary kept its newer ones, and only its log said so.

**Cause.** Claims carry no counts, and a restore resets those in `last-served`. The [wait for the peer](image-after-last-count.md) does not hold across a restore.

**Fix.** **Open.** Neither of these was built.

| option | what stands against it |
| --- | --- |
| Wait for the peer after a proven restore too | Restored volumes would then wait for servers that have claimed but do not run. And counts would have to be believed across clusters, where names and epochs can repeat |
| Put the counts into the claims, and leave the volume open if the peer or the backup has heard more than the primary holds | It changes the form of claims and their judge. It costs no waiting, so it is the one to try |

**Test.** The script is an expected failure.
