# A node on an empty or old disk showed its monitoring pages to a revoked token

**Found by** a model that compared the journal with the known issues.

**How it showed.** By reading: the manual stated it.

**Cause.** Each node judges a monitor's or operator's token by its own roster, which such a disk lacks.

**Fix.** The pages answer 503 until the node has compared its roster with another's, unless its disk is proven or vouched for. Probes need no token, and are answered as before.

**What is left.** Two such nodes that hear only each other still show the pages. Waiting for more nodes would hide every node's metrics after a power cut, when they are needed most.

**Cost.** A node that has rebooted and hears no other shows no status or metrics. One that is cut off, or whose process was only restarted, still does.

**Test.** `AccessTest.aNodeOnAnEmptyDiskShowsNoMonitoringPageUntilItHearsAnother`, `TokenCheckTest.aNodeThatHearsNobodyTakesAMonitorsTokenOnlyIfItsDiskForgotNothing`.
