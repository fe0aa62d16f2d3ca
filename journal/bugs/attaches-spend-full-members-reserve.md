# Attaches used up the room that full members kept for failovers

**Found by** a model that tested slow and full nodes.

**How it showed.** Three of seven nodes had heaps that were far too small, and were behind in 6,000 volumes. One attach in each took them to their ceiling, though the other four were a quorum. When one of those stopped, 9 of 40 promotes got no answer.

**Cause.** The fix for [full members](full-member-blocks-repair-and-attach.md) had two mistakes. With three behind, the proposer took them to be needed at once. And any round could use all the room up to the ceiling.

**Fix.** A full member gets the state only when it is asked again. Rounds other than failovers stop halfway to the ceiling.

**Cost.** Past that mark, attaches and repair cannot use the member, as in 0.5.0.

**Tests.** `FullNodesTest.norIfThreeAreBehind` and `LimitsTest.aFailoverBringsInALargerStateUnlessThatWouldEndTheProcess`.

**Checked** by a model that wrote none of it. `LimitsTest` fails if other rounds may use the room up to the ceiling.
