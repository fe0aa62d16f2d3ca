# A running copy that is truncated and regrown stays whole

**Found by** a tester, which was a model, with `testing/faults/pairs/running-copy-truncated.sh`.

**How it showed.** A primary's `blocks.raw` was truncated while it served, and the guest wrote the last block within 400 ms. The file had its size again, hosts read zeros, and the zeros later replaced the intact copy.

**Cause.** The size is only sampled, and a write beyond a file's end makes it grow.

**Open.** The supervisor keeps no checksums, so it cannot tell this from any other program's write to the image. Three narrower checks were weighed, and none was built. The count of allocated blocks also falls on a file system that compresses, and a false alarm would strike both copies at once. A trailer beyond the volume's end changes the stored form. A private page mapped over the file does vanish at a truncation, but not in a way that a file system promises. None would stop the zeros that are read before the next sample.

**Test.** The script.
