# One slow member delayed the resends to the healthy ones

**Found by** a model that checked a record of requests under faults.

**How it showed.** One node stalled for 5 s at a time, and the client's link lost packets or was down for 0.2 s. Promotes took up to 10 s, and reads ended as `overloaded`, with six idle members in reach. With that node paused for good they took under a second.

**Cause.** The node reports its stall as a queue. A call put off all its resends by twice the longest queue among the awaited members. A look-up had the same mistake: it waited out the queue of the one node that it had asked, or of the last that it had heard.

**Fix.** A queue that a quorum can avoid counts for at most 250 ms. It is not ignored, since the members that report none may be dead, and a storm would then be sent twice. Background work still waits.

**Cost.** A call that needs a slow member, because others are dead, asks it again about twice a second.

**Test.** `SlowMemberTest`, where the waits were 6.7 to 11.3 s.
