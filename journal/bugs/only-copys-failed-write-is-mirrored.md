# A write that an only copy had failed was sent to its mirror

**Found by** a tester, which was a model, with `testing/faults/pairs/only-copys-failed-write-is-mirrored.sh`.

**How it showed.** The host got an error for the write. Later the block read as new, then old, and after a switchover new again.

**Cause.** Linux keeps a page whose write has failed, and calls it clean. The next daemon read it from there.

**Fix.** A fence drops the image from the page cache after a failure. So does a driver's first fence of an image, as the one before may have died with a failure. Dropping it at each fence would leave every new primary with a cold cache.

**Test.** The script, which needs a device that fails.

**Cost.** The cache is cold after a restart of the agent or driver.
