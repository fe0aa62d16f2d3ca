# One large write broke up a healthy pair, and never ended

**Found by** a tester, which was a model, with `testing/faults/outside/large-write-never-ends.sh`.

**How it showed.** On links of 5 MB/s, a write of 32 MiB had no answer after 75 s.

**Cause.** The driver judged a mirror by its job's offset, which moves only when a whole request has ended. The repeated write then broke each new copying.

**Fix.** The guard has the primary cut its requests to 1 MiB, and counts the receiver's replies. A mirror stalls only if that count stands still too. Bytes that TCP has acknowledged would be weaker evidence, as the kernel of a hung receiver goes on taking small writes.

**Test.** `test_a_slow_link_carries_one_large_write` in `drivers/qemu_test.py`, and `large-write-on-slow-link` in `conform`.

**Cost.** A write or zeroing of over 1 MiB takes a round trip and a sync of the mirror for each MiB.
