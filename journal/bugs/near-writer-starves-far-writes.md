# A busy writer near the cell starved a far caller's writes

**Found by** a model that tested the consensus core.

**How it showed.** The primary made one put after another. A caller 200 ms away ran a switchover, a cas or a delete. These ran out their 10 s, or ended as `unknown (forgotten)`, while over 2,000 younger puts were granted.

**Cause.** There were three.

1. A writer took a rival for dead once it had met the same ballot three times. That took a few of its own phases, and not of the rival's.
2. A member dropped an ordinary promise with its slot. If the far `Prepare` came after the near writer's vote, the near writer never met it.
3. A first ballot said that its work had not waited at all. So its promises were broken while its value was on the way, and the cell had dropped the receipts by the time that the caller looked.

**Fix.** A rival counts as dead only once its ballot has stood for as long as its round says, up to the turn of 1 s. A member carries a promise that came after its vote into the next slot, unless the seats changed. A ballot's round starts at three of its caller's round trips.
The models already let a member carry any promise, so they are unchanged.

**Wrong guess.** With only the first two changes, far writes still ended as `forgotten`.

**Cost.** A far or long-delayed write that is refused, or whose caller dies, holds the next writer up for as long as its round says. That is at most 1 s, and was about 150 ms. Promotes and attaches do not wait for it.

**Left.** Writers of 0.7.0 still do not wait. A caller that is over 500 ms away may need more than the turn of 1 s. Of four simulated tries at each round trip, one ended as `forgotten` at 600 ms and at 1 s, and all at 1.5 s.
A longer turn would also be given to each long-delayed write whose caller has died, as a ballot does not tell distance from age.

**Test.** `RivalsTest.soIsAnyOtherWrite`, with round trips of 30, 200 and 400 ms. `alsoFromOverASecondAway` is an expected failure.
