# A fast zeroing cost a volume its secondary

**Found by** a tester, which was a model, with `testing/faults/outside/fast-zero-breaks-pair.sh`.

**How it showed.** The secondary's file system had no `fallocate`. A host zeroed with NBD's flag `FAST_ZERO`, and the volume was copied in full.

**Cause.** That flag lets a server refuse. The secondary did, which looked like a failed write.

**Fix.** The gate refuses every such request, and the host then zeroes in the ordinary way. Clearing the flag on the way to the mirror would have covered one driver, and not a refusal by the primary's own disk.

**Test.** `GateTest.fastZeroingIsRefusedBeforeOneCopyCanRefuseIt`.

**Cost.** `qemu-img convert` may write zeros that it could have skipped.
