# A server that was added beyond a cut was refused as unknown

**Found by** a model that tested attaches under partial cuts.

**How it showed.** Nine nodes were cut 5:4, and `add-servers` was confirmed on the side of the four. A keyed attach of the new server on the other side was refused as `no_such_server`. Its key stayed refused after the heal.

**Cause.** An upload passes over silent nodes, and tries up to 64. The search asked only the first 7, and took 4 denials as proof. The two sets need not meet.

**Fix.** The search asks the same 64 nodes, and calls a server absent only if at most 3 of them have not denied it. A member's word that the server is admitted also overrules the denials.
The asking party adds the later nodes from its own list. A longer list in the reply would have made 0.5.0 clients refuse more often, as they stop at 4 denials.

**Cost.** While 4 or more of those nodes are silent, as when a zone is down, an attach of a mistyped server ends as `no_majority`. A name that the first node lacks is sought on up to 64 nodes instead of 7.

**What is left.** Clients and nodes of 0.5.0 keep the old rule. The search also misses copies on nodes that it does not ask:
those that joined beyond the cut (read from the code, not run), and, in a cluster of over 64 nodes, an operator's seeds that are not among the first 64.

**Test.** `AttachGuardTest.aServerThatWasAddedBeyondACutIsNotRefused`. `aServerThatWasAddedThroughTheLastNodesOfALargeClusterIsNotRefused` is an expected failure.
