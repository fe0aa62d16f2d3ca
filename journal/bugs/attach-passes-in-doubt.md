# An attach of an unknown server passed when too few nodes could deny it

**Found by** a model that read the manual's page on the catalog. A test asserted it as the intended behaviour.

**How it showed.** A client reached its cell's members, but not four of the nodes that changes are saved on first. Its attach of a mistyped name was granted, and dropped the real secondary.

**Cause.** `AttachGuard` went ahead unless four nodes said no within 0.5 s. Silence counted as a yes.

**Fix.** It needs one node's yes. Without either answer it asks again, and at its deadline ends as `no_majority`, or at once as `overloaded` if the nodes were busy.

The nodes in reach cannot tell a mistyped name from one that was added beyond the cut. Granting both can drop a good copy. Holding both back delays only the attach of a server that no node in reach has heard of.

The first form of the fix broke two things. The warm-up's stand-in members knew no server, so its attach waited out its deadline (`DrillTest`). And a node that knew no other node yet threw, which the fleet simulator found with seed 158.

**Two changes at one moment** were not checked against each other either, so a rack could end up in two zones. Editors that give a rack or machine its zone now take turns (`LabelTurn`).
Each saves a flag, reads the roster from all the nodes that could have another's, and stands back if it sees one. That costs two small writes and a fresh copy, and leaves one small setting.

**What is left.** It can still happen across a cut, with an editor that is paused for 20 s, between nodes that enter themselves, or if a rack is moved while a server is added to it.
Closing those needs consensus on the roster, and no machine could then be added on the small side of a cut.

**Cost.** That delay, until gossip brings the server.

**Test.** `AttachGuardTest.aServerThatNoNodeInReachKnowsIsNeitherAttachedNorRefused`. `RosterTest.ofTwoChangesThatPutOneRackInTwoZonesAtOnceOneIsRefused` has the turns, and `soIsOneOfTwoAcrossACut` is an expected failure.
