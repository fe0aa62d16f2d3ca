# `recover` preferred a vote that lost to the backup's granted record

**Found by** a model that tested the operator's tools.

**How it showed.** A cut split a cell 4:3. The secondary asked for a promote on the small side, and the primary was granted one on
the large side. A backup was taken, and the large side was destroyed. `recover volumes --backup` named the secondary, which lacked writes.

**Cause.** A wreck's image takes in a pending vote, and so has the next slot. The backup was used only if its slot was higher still.

**Fix.** A backup holds only decided states, so it wins the tie. With no such backup the vote is still the best guess, since it may be
the only trace of a granted promote. The output and the plan's new column `note` now say that it may have lost.

Three more places mistook votes, and were found by reading:
- Nodes did not show a vote that they had only overheard. They do now.
- A rebuilt shard took a pending burial, or a cell's pending deletion, for a fact, and could seal a live volume. It now uses decided states only.
- A pending deletion took the keys from a volume that came back anyway.

**Not done.** `--trust-records` could refuse an undecided record. But a granted promote often leaves just votes, as its client tells the members later.

**Cost.** None.

**Tests.** `SalvageTest.aBackupsDecidedStateBeatsAVoteInItsSlot`, `aPromoteThatOneSurvivorOverheardIsKept`, and
`ShardRebuildTest.aDeletionThatWasOnlyVotedForCostsNeitherTheNameNorTheKeys`.
