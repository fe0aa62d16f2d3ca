# One slow member delayed the resends to the healthy ones

**Found by** a model that checked a record of requests under faults.

**How it showed.** One node stalled for 5 s at a time, and the client's link lost packets or was down for 0.2 s. Promotes took up to 10 s, and reads ended as `overloaded`, with six idle members in reach. With that node paused for good they took under a second.

**Cause.** The node reports its stall as a queue. A call put off all its resends by twice the longest queue among the awaited members. A look-up had the same mistake: it waited out the queue of the one node that it had asked, or of the last that it had heard.

**Fix.** A queue that a quorum can avoid counts for at most 250 ms, and only as far as a second member has one too. It is not ignored altogether, since the members that report none may be dead, and a storm would then be sent twice. Background work still waits.

**A form that fell short.** At first the 250 ms held for a lone queue too. With 20% loss on real nodes, one promote of 400 then took 1.5 s. And the resends went to the slow member as well, which swamped it where quorums needed it. It is now left alone until its own queue should have passed.

**Cost.** Beside a slow member, dead ones are asked more often.

**Test.** `SlowMemberTest`, where the waits were 6.7 to 11.3 s.
