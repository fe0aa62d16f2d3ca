# A full shard kept a server from being barred

**Found by** a model that tested creating, deleting and reusing names under load.

**How it showed.** After a full shard had refused 640 creations, `bar` of a server that they named exited 4 every time, on a healthy cluster.

**Cause.** The refused cells could still be claimed, so `bar` and the clean-up had to disown each. Every `Disown` made an entry for an unused name. Only fences had such entries merged, so these filled the shard to its hard limit, and the rest were refused.

**Fix.** From level 4, the shard's member turns each `Disown` into a `Dismiss`. That has the same effect on the name, and in a shard that is three quarters full it then merges the entries of unused names as a fence does ([why not sooner](clean-up-defeats-other-creations.md)). In a shard with no room for claims it merges them all, which also frees a shard that is already clogged. The member does this, so it covers clients of 0.5.0. Changing what `Disown` computes was no option, as members of two releases would then disagree.

**Cost.** A merge makes the shard's other creations start again.

**Test.** `FullShardTest.theCellsOfRefusedNamesAreDisownedAndUseUpNoRoom`.
