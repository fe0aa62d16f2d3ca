# Deleting a volume frees no room on a full server

**Found by** a model that tested supervised volumes on real processes. It repeated in both of two runs, and passed without its trigger.

**How it showed.** The blocks were still there after 30 s, and the agent logged that it could not save its state.

**Cause.** By reading: the copy is first saved as not whole, which needs room for a new `state.json`.

**Open.** No fix has been tried. Room could be kept for that file.

**Test.** The script `pairs/full-disk-never-drops-deleted-volume` exits with 1.
