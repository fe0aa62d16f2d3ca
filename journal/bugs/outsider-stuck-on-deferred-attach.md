# A credential with no copy got no answer behind a deferred attach

**Found by** a model that tested the consensus core.

**How it showed.** The members could not reach each other, and four had rebooted. An attach was given up with three votes cast and four deferred. A third server reached all seven, and its read, check and promote each ended as `no_majority`.

**Cause.** Only a value's own proposer [carried the members' words on bars](rebooted-members-defer-attaches.md). Any other got past the value with a ballot, which a server with no copy may not have.

**Fix.** Such a server now carries the words too, when members defer the vote that it repeats, and when a led round fails. On real nodes its read took 2.4 s.

**Cost.** 21 more requests after a failed led round whose slot holds an attach or a promote.

**Left.** A reader's credential still waits until a server calls or the cut heals. No fix was tried. It would take opening `bar.relay` to readers, which shows servers' roster entries, and lets a caller clear what others have relayed.

**Test.** `LedRoundTest.anOutsiderGetsPastAnAttachThatFourMembersDefer`. The reader's case, after it, is an expected failure.

**Since 0.8.0** [ferried rounds](../ferried-rounds.md) answer the callers that this page leaves waiting. `NoBallotTest` shows that.
