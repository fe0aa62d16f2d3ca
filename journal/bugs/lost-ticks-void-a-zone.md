# Disks that lose their last syncs void an idle zone

**Found by** an [independent check](../independent-check.md). It is open.

**How it shows.** A zone's disks lose the last 0.3 s of what they had synced, as a write cache with no battery may. Witnesses in other zones hold later ticks, so most disks are found old. The zone's cells need a `recover`, though no vote was lost.

**Cause.** A tick does not say whether a vote came before it. To a witness, a disk that lost one tick looks just like one that lost a tick and a confirmed vote.

**Not tried.** Forgiving a tick or two would let the second kind vote, on a whole zone at once, and so give wrong answers. A tick that counts the votes before it would tell the two apart only up to the last tick that was heard.

**Test.** `RebootTest.anIdleZoneOutlivesDisksThatLoseTheirLastSyncs`, an expected failure.
