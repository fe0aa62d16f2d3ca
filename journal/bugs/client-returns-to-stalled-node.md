# A new client kept asking nodes that gave it no list of nodes

**Found by** a model that traced why a fault script often missed its window.

**How it showed.** The paths to four of seven nodes dropped datagrams of over 170 bytes. Three attaches of twelve, each by a new client, ended as not applied after 10 s. That answer was true.

**Cause.** A client fetches the list from the first node that answers a short question, and its requests for pages are longer. It waited 3 s for a page, and then drew a node at random again, at times the same one.

**Fix.** `Pull` asks a node last once it has failed to give a page.

**Limit.** Each such node still costs 3 s once. A client that draws all four first, one in 35, needs more than the default 10 s.

**Cost.** None.

**Test.** `PullTest`.
