# A copying that kept failing held up a healthy only copy

**Found by** a tester, which was a model, with `testing/faults/outside/failing-copy-stalls-only-copy.sh`.

**How it showed.** With a path that dropped large packets, a host waited for 37 of 40 s.

**Cause.** Writes wait for a mirror from its first byte, and a failed copying was tried again at once.

**Fix.** Each failure in a row is logged, and puts the next try off: by 5, 15, 35 and then 60 s. Moves do the same. A mirror that never holds a write until it has caught up would be better, but needs QEMU 8.2.

**Test.** `CopyTest.copyingThatKeepsFailingIsTriedEverLessOften`.

**Cost.** Each try still holds writes for 5 s. After the path is mended, the second copy may begin a minute late.
