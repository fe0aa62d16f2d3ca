# Two switchovers in a row drop a healthy copy

**Found by** a model that tested supervised volumes on real processes. It repeated in both of two runs, and passed without its trigger.

**How it showed.** A second switchover came within 0.2 s of the first. The host waited over 2 s, the requested primary was copied again in full, and the roles ended the wrong way round.

**Cause.** By reading: a primary offers to resume a pair only if it still has a link, and the other server then promotes after 2 s of silence.

**Open.** No fix has been tried. Both could remember their twin until a block changes.

**Test.** The script `pairs/switchover-and-back-drops-a-copy` exits with 1.
