# `trust-copy` did not take the disk of the server's own peer

**Found by** a tester, which was a model, with `testing/faults/pairs/trust-copy-refuses-the-peers-disk.sh`.

**How it showed.** The secondary's disk was put into the primary. `trust-copy` exited with 0, and no host was served.

**Cause.** The counts on that disk name the primary as the peer. When the primary put the count from which it went on alone, it took that for its peer's, and so found itself ahead of itself.

**Fix.** Counts whose peer is this server say nothing of that.

**Tests.** `EvidenceTest.wordIsTakenForDiskThatCameOutOfThePeer`, and the script.
