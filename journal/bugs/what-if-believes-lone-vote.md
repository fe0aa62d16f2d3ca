# `what-if` believed one member's vote for an attach

**Found by** a model that tested the operator's tools after a loss.

**How it showed.** An attach got one vote and ended as unknown. `what-if` called it safe to stop the primary, and a read then showed no secondary.

**Cause.** Members count with their pending vote applied, since a granted promote may stay a vote for hours. So a vote that had lost added a copy, and the six members that saw the loss gave way to its higher slot.

**Fix.** A member looks into a volume if its decided state or its vote shows harm. Only a decided state or a read of the cell disproves that.

**Not chosen.** Counting four equal votes as a decision. The rows that members compare include votes that they only overheard.

**Fixed with it.** A member also kept quiet if the counting member's row showed the loss, though that one might have counted before it learned of the promote. Now the member names the volume anyway. A named volume makes the stop unsafe, and the survey is repeated if the counts lack it.

**Cost.** A read of each cell whose members disagree, which may finish an open attach as any read does. On an unsafe stop, up to 128 look-ups in the catalog for each node.

**Tests.** `ProofTest.aVoteAddsNoCopy`, and the one after it.
