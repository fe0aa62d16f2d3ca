# A dead secondary won the volume, and the healthy primary gave it up for good

**Found by** a tester, which was a model, with `testing/faults/pairs/old-takeover-vote-crowns-dead-secondary.sh`.

**How it showed.** A secondary's promote stayed undecided while the cell had no quorum. It was completed after that server had died with its disk. The primary cleared `whole`, and no command set it again.

**Cause.** A deposed copy forgot that it had every write, though nobody had served since.

**Fix.** It saves the last epoch in which it was whole. If `last-served` is no later, it is whole again once a record names it. A primary that cannot serve attaches it. See [the design](../evidence-of-copies.md).

**Test.** `EvidenceTest.deposedCopyTakesTheVolumeBackFromServerThatNeverServed`, and the two tests after it for when it must not.

**Cost.** The old vote still wins. Hosts wait until that server runs again, or an operator bars it and attaches the other.
