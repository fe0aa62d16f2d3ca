# A deleter that died halfway left calls under a credential unanswered

**Found by** a model that read the manual against the brief.

**How it showed.** The cell had decided its deletion, and the catalog still named it. Calls under a credential ended as `no_majority` until repair freed the name, 10 minutes later.

**Cause.** Whoever meets a deleted cell must free its name before saying that there is no such volume. A credential may not amend the catalog.

**Fix.** It asks a member of the shard, with `catalog.bury`. The member reads the cell itself, and frees the name only if the cell is deleted. So it takes nothing on the caller's word.

**Test.** `SoundCallersTest.credentialHasADeadDeletersWorkFinished` and `credentialCannotHaveALiveVolumeBuried`.
