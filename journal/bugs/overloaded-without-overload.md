# Callers were told of an overload that was not there

**Found by** a model that read the code, and by one that tested the cluster under stress.

**How it showed.** Calls ended as `overloaded` when a shard had no quorum, when members had failed disks, or when a cell was dead and any other node had a short queue.

**Cause.** Nodes had one reply, `BUSY`, for every reason to come back later. And any queue that the client had lately heard of explained any timeout.

**Fix.** Those nodes reply `UNABLE`, and the call ends as `no_majority`. A queue explains a timeout only if the round was out for less than 3 s plus eight times the longest recent queue.

One busy member also made a timeout `overloaded` while most were dead. Its hint now counts only once a majority has answered, refused for overload or lately told of a queue.

**Long hints.** Hints of 10 to 20 s were seen at low load. The simulator showed them at 50 reads a second, when a cut followed a short burst. The limiter took its stalled line for the nodes' pace, and booked each retry seconds after the last.
It now books by that pace only in a flood. And a backlog no longer explains the timeout of work that began after it.

Nor does a queue that should have gone half a second before the work began, if nodes have answered since without one.

**What is left.** If no node answers at all after a real queue, the timeouts of the next seconds are still called overloaded. A client cannot tell that from nodes that drop its requests in a flood.

**Cost.** Parties of 0.5.0 drop the new reply. They take it for silence, and so repeat at their own pace.

**Test.** `HiddenMoveTest.failedDisksAreNotOverload`, the three tests after it, and `OverloadTest.aCutAfterABurstBringsNoLongHints`.
`OverloadTest.norIsItCalledOverload` was an expected failure until that last rule.

**The expected failure was checked** by a model that wrote none of it. It failed with 165 hints beside a dead majority. The test whose run it shares keeps its seed and limits.
