# A Java follow gave a name's next volume as a later epoch of the last

**Found by** a model that tested the fixes of clients and streams.

**How it showed.** While the listener was busy, a volume left the server and was deleted, and a new one of its name was made there. The listener heard only `HELD`, with its server as primary.

**Cause.** A waiting call is replaced by later news of the same name. Only a deletion was exempt.

**Fix.** `LEFT` is exempt too. At most three calls wait for a name, in the order of their last events.

**Tests.** `ServerWatchTest`, and the script `callers/follow-merges-two-volumes`.
