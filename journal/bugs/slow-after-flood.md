# Some operations waited for seconds after a flood

**Found by** a model that measured [overload](../overload.md#a-little-too-much). [One fix](../after-a-flood.md) ended the wait after the flood below, and [a second](crowd-runs-out-of-time.md) that after one twice as large.

**How it shows.** 3,000 clients write at twice the nodes' capacity for 4 s. Two seconds after they stop, a read waits up to 1.3 s in simulation. After a flood from 300 clients it waits under 10 ms. On real nodes a few operations ran out of time.

**Cause.** Each of so many clients is only a few rounds behind, so none takes it for a flood. Their work is served and not refused, and outlasts the flood. Refusing sooner was tried, and failed more operations under a load that was only a little too high.

**A second attempt.** In eight simulated floods and bursts, of up to 10,000 clients, every operation of the flood was answered or refused with a hint. Only refusing more can end the backlog sooner, so we tried refusing any round that was held for 0.7 s behind a queue of 250 ms.

| refused | longest read 2 s afterwards | writes refused: in this flood | in a burst of 0.3 s that takes 7 s to serve |
| --- | --- | --- | --- |
| As it is | 1,263 ms | 0 | 0 |
| Once the client's backlog has lasted 3 s | 404 ms | 12% | 13% |
| Once it has lasted 1 s | 252 ms | 31% | 31% |
| At once | 2 ms | 31% | 54% |

Only the last meets the test. It fails writes that are now all served within 7 s, to spare later reads 1 s. None was kept.

**Not seen again.** A client that keeps asking a lost cell was said to hold up its rounds for healthy cells on the same nodes. In simulation those took under 2 ms, with three seats left and with none. Only a silent member holds a round up, and one without a seat answers.

**Test.** `OverloadTest.readsAreQuickAgainSoonAfterThousandsOfClientsHaveFlooded`. `andAfterAFloodThatIsTwiceAsLarge` was an expected failure until the second fix.
