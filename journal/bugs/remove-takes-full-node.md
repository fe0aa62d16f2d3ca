# `remove` took a node that held all its seats

**Found by** a model that tested repair.

**How it showed.** A `remove` in a retry loop met the start of a draining node, and removed it for good. 1,000 cells could then not commit.

**Cause.** The same as in [drain-returns-at-once](drain-returns-at-once.md).

**Fix.** `remove` asks for the same proof as `drain`.

**Cost.** None that was seen.

**Test.** `DrainTest.aNodeThatHasJustStartedDoesNotLookEmpty`.
