# A node whose machine was paused took tokens that had expired meanwhile

**Found by** a model that tested the guards of 0.7.0.

**How it showed.** One node's clocks stood still for 45 s. Twelve seconds later it deleted a volume for an operator's token that every other node refused.

**Cause.** A node measured the cluster's time against its own monotonic clock. Its standstill looked like a jump of all clocks, which it doubts for an hour. The gateway alone judged a token's expiry.

**Fix.** There are two parts.

- A node that doubts a jump asks seven others for the time that they go by, and catches up with their median (`SecondOpinion`). Asking only whether they doubt would not do: the first node to see a real jump would find no other doubter, and believe it.
- The nodes that are asked about a token's revocation now tell their time too, and the token is refused if half of them are past its expiry. An operator's token was never put to them, and now is for every call, as is a monitor's. So no read or change rests on one node's clock, even in the first moment after a pause.

**What is left.** A node that gets fewer than four answers in 0.8 s shows its monitoring pages by its own time, as one that is cut off must show its status. While it hears nobody, it holds just what it would with no pause.

**Cost.** An operator's call over HTTP or gRPC takes one more round trip, and needs four nodes' answers before it begins. Nodes of 0.7.0 tell no time, so the fix needs most nodes upgraded. A monitoring page takes that round trip too, and 0.8 s more on a node that is cut off.

**Test.** `SharedDoubtTest`, `TokenCheckTest.othersEndATokenThatHasNotExpiredByTheGatewaysTime`, `AccessTest.aNodeWhoseTimeIsBehindShowsNoPageToAnExpiredToken`, `AccessTest.anOperatorReadsAndChangesNothingThroughANodeWhoseTimeIsBehind`, and the script `guards/resumed-node-takes-expired-token`.
