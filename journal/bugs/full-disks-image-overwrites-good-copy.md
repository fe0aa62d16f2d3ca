# An image of a full primary overwrites the good copy

**Found by** a model that tested the latest fixes of supervised volumes on real processes.

**How it showed.** A primary's disk was full, and hosts went on writing blocks in place. An image from that time was started without a bar. It passed for whole with both servers up, and an acknowledged block was lost, in three of three runs.

**Cause.** A full disk cannot save a new count, so the count stands still while blocks change.

**Fix.** **Open.** No fix has been tried. States and counts could be written in place, in room that is kept for them.

**Tests.** The script `pairs/full-disks-image-overwrites-good-copy` exits with 1.
