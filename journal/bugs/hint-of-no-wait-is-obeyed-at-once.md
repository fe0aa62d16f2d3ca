# A hint of 0 ms had a call repeat at every round trip

**Found by** a model that read the code.

**How it showed.** Only in a test. The one service that hints at 0 ms is the search for a server's volumes, and its asker does not use `Call`.

**Cause.** `Call` and `Courier` waited exactly as long as a hint said. `Call` still ended at its timeout.

**Fix.** They wait at least 40 ms, as before any other repeat.

**Cost.** None. Every other hint is longer.

**Test.** `CallTest`.
