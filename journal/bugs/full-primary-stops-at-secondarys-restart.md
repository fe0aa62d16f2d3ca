# A secondary's restart stops a volume whose primary's disk is full

**Found by** a model that tested supervised volumes on real processes. It repeated in both of two runs, and passed without its trigger.

**How it showed.** No write was answered in 30 s, and the record named the full server alone.

**Cause.** By reading: the primary promotes, and only then finds that it cannot save the record.

**Open.** No fix has been tried. Room could be kept for `state.json`.

**Test.** The script `pairs/full-primary-stops-at-secondarys-restart` exits with 1.
