# A node on an empty or old disk showed its monitoring pages to a revoked token

**Found by** a model that compared the journal with the known issues.

**How it showed.** By reading: the manual stated it.

**Cause.** Each node judges a monitor's or operator's token by its own roster, which such a disk lacks.

**Fix.** The pages answer 503 until the node has compared its roster with another's, unless its disk is proven or vouched for. Probes need no token, and are answered as before.

**What is left.** An old disk that hears only old or empty ones still shows the pages, and so do those. Empty disks alone do not. They hold just what rebooted nodes would if nothing had been revoked, so waiting for more nodes would hide their metrics after a power cut, when they are needed most. `TokenCheckTest.twoDisksThatLackARevocationDoNotTakeEachOthersWord` expects that failure.

**Tried.** [A patch](../../experiments/gateway/pages-await-a-check.patch) hides the pages until the node has checked for revocations, as for an operator's token. It shuts the two old disks' pages.
But after a power cut, 10 of 30 nodes that came back on their true disks then showed nothing for the ten simulated minutes of the test. The alert `TidepoolNodesAwaitWitnesses` reads the metrics of just such nodes, so the patch was dropped.
`TokenCheckTest.aThirdOfTheNodesShowTheirPagesAfterAPowerCut` holds that.

**Cost.** A node that has rebooted and hears no other shows no status or metrics. One that is cut off, or whose process was only restarted, still does.

**Test.** `AccessTest.aNodeOnAnEmptyDiskShowsNoMonitoringPageUntilItHearsAnother`, `TokenCheckTest.aNodeThatHearsNobodyTakesAMonitorsTokenOnlyIfItsDiskForgotNothing`.
