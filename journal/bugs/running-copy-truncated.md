# A running copy that is truncated and regrown stays whole

**Found by** a tester, which was a model, with `testing/faults/pairs/running-copy-truncated.sh`.

**How it showed.** A primary's `blocks.raw` was truncated while it served, and the guest wrote the last block within 400 ms. The file had its size again, hosts read zeros, and the zeros later replaced the intact copy.

**Cause.** The size is only sampled, and a write beyond a file's end makes it grow.

**Fix.** The QEMU driver marks the image with 64 KiB that are allocated 16 GiB beyond its end. No write reaches that room, any truncation frees it, and no copy of the file has it. `FIEMAP` shows whether it is there. An empty file beside the image [says that it has one](blocks-and-mark-are-put-back.md), so an image that has lost it is `altered`, and not whole. The verdict is in the file system, and outlives any crash.
The gate also looks at the file's size and mark before it answers a read or lets a write through. With the size alone, a file that had it back at once was read for up to 0.4 s.

| option | why not |
| --- | --- |
| The count of allocated blocks | It also falls on a file system that compresses. It now only tells when to look for the mark |
| A trailer in the file | `blocks.raw` would be no raw image, and 0.7.0 would serve the trailer |
| A private page mapped over the file, a file lease, or inotify | They see nothing while the driver is down. Any reader breaks a lease, and a user has only 128 inotify instances |
| The time of change | A power cut may lose it, and a false alarm would strike both copies |

The mark was tried on ext4, XFS and Btrfs, through remounts, writes and reflinks. Where it cannot be made, as on tmpfs, only the size is checked.

**Cost.** 64 KiB for each copy, and four system calls for each request.

**Tests.** `qemu_test.py`, `GateTest.truncatedFileAnswersNoReadAndTakesNoWrite`, `FormsTest.rawImageThatWasCutShowsItThoughItHasItsSizeBack`, `pairs/refilled-file-is-read`, and the first script, which now also judges the first read.
