# Some operations still wait for seconds after a flood

**Found by** a model that measured [overload](../overload.md#a-little-too-much). It is open.

**How it shows.** 3,000 clients write at twice the nodes' capacity for 4 s. Two seconds after they stop, a read waits up to 1.3 s in simulation. After a flood from 300 clients it waits under 10 ms. On real nodes a few operations ran out of time.

**Cause.** Each of so many clients is only a few rounds behind, so none takes it for a flood. Their work is served and not refused, and outlasts the flood. Refusing sooner was tried, and failed more operations under a load that was only a little too high.

**Not seen again.** A client that keeps asking a lost cell was said to hold up its rounds for healthy cells on the same nodes. In simulation those took under 2 ms, with three seats left and with none. Only a silent member holds a round up, and one without a seat answers.

**Test.** `OverloadTest.readsAreQuickAgainSoonAfterThousandsOfClientsHaveFlooded`, an expected failure.
