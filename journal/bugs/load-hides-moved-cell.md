# Load on other nodes hid a moved cell

**Found by** a model that tested the cluster under stress.

**How it showed.** All nodes of a cached location were drained and stopped. While other nodes reported queues of 10 ms or more, reads of that volume ended as `overloaded`, and all else was served.

**Cause.** A node that has never replied is taken to have the queue of the node that was heard last. The client did not ask the catalog while the silent nodes might be queueing.

**Fix.** As for [hint-hides-moved-cell](hint-hides-moved-cell.md). The look-up's own timeout of 450 ms now also grows with the queues, or it could not have outlasted them. The script's three volumes are found under load in 3.8 s.

**Test.** `HiddenMoveTest.queuesElsewhereDoNotHideAMove`.
