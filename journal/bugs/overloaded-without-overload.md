# Callers were told of an overload that was not there

**Found by** a model that read the code, and by one that tested the cluster under stress.

**How it showed.** Calls ended as `overloaded` when a shard had no quorum, when members had failed disks, or when a cell was dead and any other node had a short queue.

**Cause.** Nodes had one reply, `BUSY`, for every reason to come back later. And any queue that the client had lately heard of explained any timeout.

**Fix.** Those nodes reply `UNABLE`, and the call ends as `no_majority`. A queue explains a timeout only if the round was out for less than 3 s plus eight times the longest recent queue.

**What is left.** One member that really is overloaded still makes a timeout `overloaded`, though others may be dead. A client cannot tell them from nodes that drop its requests in a flood.

**Cost.** Parties of 0.5.0 drop the new reply. They take it for silence, and so repeat at their own pace.

**Test.** `HiddenMoveTest.failedDisksAreNotOverload`, and the two tests after it.
