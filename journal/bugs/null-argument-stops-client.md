# One null argument stopped the whole client

**Found by** a model that tested the Java client.

**How it showed.** A null in `create` or `servers` threw on the client's loop, which ended. Every later promote was not applied.

**Cause.** Those calls handed their arguments to the loop unchecked.

**Fix.** They are checked on the caller's thread, as are those of `createAll`, `list`, `watch` and `release`.

**Cost.** None.

**Test.** `SilentClusterTest.badInputThrowsInTheCallersThread`.
