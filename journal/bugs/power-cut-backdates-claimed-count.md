# After a power cut, a claim's count looks older than it is

**Found by** a model that tested [the counts in claims](proven-restore-serves-old-image.md), which cause it.

**How it showed.** A pair served on while claims were gathered, and the secondary lost power between the two. The restore took the primary's true disk for an image, and left the volume open. Nothing was lost.

**Cause.** A count is dated by its file's time, which the save does not sync. XFS lost 18 s of it.

**Fix.** **Open.** None was built. The time could be saved with the count.

**Test.** The script `pairs/power-cut-backdates-claimed-count` is expected to fail.
