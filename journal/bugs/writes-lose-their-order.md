# One client's writes were applied out of order

**Found by** a model that tested consensus.

**How it showed.** Four overlapping puts to a volume with no cached location left an earlier value in half of 299 volumes. A put also passed the attach before it.

**Cause.** Only the proposer kept an order. Before it, each request made its own look-up, and an attach its search for the secondary.

**Fix.** `WriteOrder` holds a volume's writes in line until they reach the driver. A route that any of them finds serves all. A promote passes an attach that is still being checked, and the writes behind that.

**Cost.** A write waits for the check of an earlier attach, up to its own timeout.

**Test.** `WriteOrderTest`.
