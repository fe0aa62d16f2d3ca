# A node that was off for over 10 minutes counts deleted volumes

**Found by** a model that tested the core on real processes. It repeated in both of two runs, and passed without its trigger.

**How it showed.** 700 volumes were deleted while a node was off for 11 minutes. `status` then showed 125 volumes with one copy where there was none, and the metrics 199 cells for 74.

**Cause.** By reading: the other members had dropped those rows, so catching up brought the node no news. Only the scrub finds them, hours later.

**Fix.** When a node catches up or rejoins, its partners now say which of its cells they have no row of. It asks the catalog about those, as about any row in doubt. That stops at the first cell that is real, so a wiped partner costs little, and it keeps at most 1,024 doubts at once. Rows that it passes over still wait for the scrub. Older nodes ignore the new field.

**Tests.** `LeftoverTest.norOnceItsNodeIsBackAndFindsThatItsPartnersHaveNoRow`, and the script `catalog/missed-deletes-count-as-volumes`.
