# A primary that could not reach Tidepool held off its secondary

**Found by** a tester, which was a model, with `testing/faults/pairs/broken-mirror-holds-off-secondary.sh`.

**How it showed.** The mirror's connection was reset while a partition hid the nodes from the primary. Writes waited until the partition ended.

**Cause.** The primary could not promote, and its beats told the secondary that all was well.

**Fix.** The primary says that the link is broken, and the secondary promotes 2 s later. Stopping the beats was the advice, but that ends the lease. A pair whose path comes back while Tidepool is down would then never serve again.

**Test.** `CopyTest.secondaryTakesOverFromPrimaryThatCannotEndTheirBrokenLink`. `pairOutlivesStalledMirrorWhileTidepoolIsDown` guards against the advice.

**Cost.** A secondary of 0.7.0 ignores the new note, and waits as before.
