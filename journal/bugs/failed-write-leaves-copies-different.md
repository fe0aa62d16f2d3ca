# A failed write left two whole copies that differed

**Found by** a tester, which was a model, with `testing/faults/pairs/failed-write-leaves-copies-different.sh`.

**How it showed.** The primary's disk failed one write, which the mirror took. After a clean restart and a switchover, that block changed with no write.

**Cause.** The driver asked only QEMU's mirror job, which saw no error, and so called the drain `synced`.

**Fix.** A quorum node with one child lies over the image, and reports each failed request. `renew` and the drain then fail, so the copy is made again in full. A second descriptor of the image would have seen only errors of write-back. See [the design](../evidence-of-copies.md).

**Test.** `test_a_write_that_the_primarys_disk_fails_ends_the_pair` in `drivers/qemu_test.py`.

**Cost.** One failed request costs a failover and a full copying.
