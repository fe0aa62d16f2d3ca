# A primary that cannot reach Tidepool holds off its secondary after the mirror has broken

**Found by** a model that tested supervised volumes on real processes. It repeated in both of two runs, and passed without its trigger.

**How it showed.** The nodes were hidden from the primary alone, and the mirror's connection was reset once. A write waited for all 45 s of the cut, though the secondary reached every node.

**Cause.** By reading: the primary only tries its own promote, and goes on sending beats, so the secondary never meets the silence on which it promotes.

**Open.** No fix has been tried. The beats could end once the link has been broken for a moment.

**Test.** The script `pairs/broken-mirror-holds-off-secondary` exits with 1.
