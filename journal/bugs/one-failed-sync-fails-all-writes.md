# After one failed sync, every write failed

**Found by** a tester, which was a model, with `testing/faults/outside/one-failed-sync-fails-all-writes.sh`.

**How it showed.** One `fdatasync` failed on the primary. QEMU then failed all later ones, though the disk was sound again.

**Cause.** The driver watched only the mirror job.

**Fix.** The driver [hears of each failed request](failed-write-leaves-copies-different.md), and fails `renew`. The copy is fenced, so the secondary takes over, or an only copy opens its image anew. See [the design](../evidence-of-copies.md).

**Test.** `test_a_write_that_the_primarys_disk_fails_ends_the_pair` in `drivers/qemu_test.py`.

**Cost.** The host still gets the errors of the requests up to the next `renew`, which comes within 0.4 s.
