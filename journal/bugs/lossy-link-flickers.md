# `status` named a lossy link only some of the time

**Found by** a model that ran [every seeded test on fresh seeds](../honest-tests.md).

**How it showed.** In simulation, a rack's uplink lost 36% of its round trips, and `status` left out one of its three nodes on 7 of 30 seeds. A link that lost 19% was reported at 7 to 9%, and so as healthy, on 3 of 30.

**Cause.** A link counted as mended once eight pings in a row had passed to all subjects but one. A rack's nodes have only two subjects beyond the uplink, so one lucky run was enough. The figure was that of the best path, and the least of a few small samples is too low.

**Fix.** Eight pings must pass to every subject. Each path must still show losses, but the figure is their median.

**Cost.** If one subject has a bad link too, or died just after a loss, a mended link stays named for up to a minute.

**Test.** `LossyLinkTest`, on six seeds. One of 41 fresh seeds still reads 19% as under 10%, since a path has only 64 samples. It was not run on real processes.
