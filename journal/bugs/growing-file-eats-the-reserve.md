# Another program takes a full primary's reserve, and nobody serves

**Found by** a model that tested the latest fixes of supervised volumes on real processes.

**How it showed.** A program retried appends on a full primary's disk. When the secondary was stopped, the volume went unserved, in four of four runs.

**Cause.** The reserve is a file that is deleted to make room for a state, and the other program takes that room first.

**Fix.** **Open.** No fix has been tried. Writing states in place would need no freed room.

**Tests.** The script `pairs/growing-file-eats-the-reserve` exits with 1.
