# A node that had rejoined logged that its seats need a quorum of 5

**Found by** a model that read the logs of a test.

**How it showed.** A rebooted node logged that its seats count in full, and then that they count only in a quorum of 5.

**Cause.** A seat can rejoin before the witnesses have all answered. The finding that their answers led to was then logged in words that speak of the time before the rejoin.

**Fix.** The check of the disk words all of its own news, and leaves out those two findings once the node has rejoined.

**Test.** `RejoinTest.aNodeThatHasRejoinedDoesNotSayAfterwardsThatItsSeatsCountForLess`.
