# A refusal of a server with no copy turned into a 404

**Found by** the model that fixed [agent-refusal-not-kept](agent-refusal-not-kept.md).

**How it showed.** A server with no copy sent a keyed write, and was refused. The volume was deleted with no key, or with an older one. The retry got a 404. The write was never applied.

**Cause.** The refusal left no receipt, so the tombstone's horizon was below its key, and the members that noted it were gone.

**Fix.** A shard's members remember when they learned of each deletion. A server's keyed write gets a 404 only if its key is later. Otherwise it is `unknown`, with the reason `no_such_volume`.

**Not built.** The tombstone could always take the time of the deletion. But then a keyed `create` of that name from a slightly slow clock would be `forgotten`.

**Cost.** Such a 404 takes one more read of the catalog. It is `unknown` if the key is older than the answering member's start or its last 4,096 deletions, or within a reply's delay of the deletion. A shard whose members all run 0.5.0 makes it `unknown` after 2 s.
Each write to a shard costs its members one more pass over it, or two if it has tombstones.

**Test.** `KeyedRequestsTest.aRefusalDoesNotTurnIntoNoSuchVolume`.
