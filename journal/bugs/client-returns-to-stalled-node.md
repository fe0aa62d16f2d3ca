# A new client kept asking nodes that gave it no list of nodes

**Found by** a model that traced why a fault script often missed its window.

**How it showed.** The paths to four of seven nodes dropped datagrams of over 170 bytes. Three attaches of twelve, each by a new client, ended as not applied after 10 s. That answer was true.

**Cause.** A client fetches the list from the first node that answers a short question, and its requests for pages are longer. It waited 3 s for a page, and then drew a node at random again, at times the same one.

**Fix.** `Pull` asks a node last once it has failed to give a page.

**A second fix.** Each such node still cost 3 s once, so a client that drew all four first, one in 35, needed more than the default 10 s. For each node that has stalled, a try now pulls from one more node at once. Four such nodes cost 6 s.
A shorter wait for later pages was not chosen, since a slow link would then pass for a stall at every node.

**Cost.** After a stall, a client may fetch some pages twice.

**Test.** `PullTest`.
