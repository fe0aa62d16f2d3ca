# A node whose machine was paused took tokens that had expired meanwhile

**Found by** a model that tested the guards of 0.7.0.

**How it showed.** One node's clocks stood still for 45 s. Twelve seconds later it deleted a volume for an operator's token that every other node refused.

**Cause.** A node measured the cluster's time against its own monotonic clock. Its standstill looked like a jump of all clocks, which it doubts for an hour. The gateway alone judged a token's expiry.

**Fix.** There are two parts.

- A node that doubts a jump asks seven others for the time that they go by, and catches up with their median (`SecondOpinion`). Asking only whether they doubt would not do: the first node to see a real jump would find no other doubter, and believe it.
- The nodes that are asked about a token's revocation now tell their time too, and the token is refused if half of them are past its expiry. An operator's token was never put to them, and now is for every call that changes something. So no change rests on one node's clock, even in the first moment after a pause.

**What is left.** An operator's or monitor's token that only reads is judged by the gateway, so that a node that is cut off shows its status. A paused node takes it until it next asks for the time, which it does every 10 s.

**Cost.** An operator's change over HTTP or gRPC takes one more round trip, and needs four nodes' answers before it begins. Nodes of 0.7.0 tell no time, so the fix needs most nodes upgraded.

**Test.** `SharedDoubtTest`, `TokenCheckTest.othersEndATokenThatHasNotExpiredByTheGatewaysTime`, `AccessTest.anOperatorChangesNothingThroughANodeWhoseTimeIsBehind`, and the script `guards/resumed-node-takes-expired-token`.
