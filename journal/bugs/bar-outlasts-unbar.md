# A `bar` and an `unbar` that overlapped both reported success

**Found by** a model that tested the fixes to restore, recover and bars.

**How it showed.** Started within 0.1 s, they left the server unbarred and its sole copies with the stand-in, in 10 of 20 tries.

**Cause.** The unbar looked for the stand-in's volumes before it had any. The bar went on, and never read the roster again.

**Fix.** A bar or removal ends with a fresh copy of the roster. If the server is no longer shut out, it ends as unknown, and says to run one of the two again. It does not give the volumes back itself, since they may belong to a wiped server.

**Cost.** One more fetch from up to 64 nodes.

**Test.** `BarTest.aBarThatIsLiftedWhileItRunsDoesNotSayThatItHolds`.
