# Blocks that were to stay were dropped at a later restart

**Found by** a tester, which was a model, with `testing/faults/pairs/kept-blocks-go-at-next-restart.sh`.

**How it showed.** A server logged that it kept writes that the volume had gone on without. After one more failover and a restart, it erased them.

**Cause.** The verdict was worked out afresh from `last-served`, which each failover overwrites.

**Fix.** The verdict is saved in `state.json`. Only `trust-copy`, a restore that names the server, a deletion or the folder's removal ends it.

**Test.** `EvidenceTest.imageThatWentOnAloneNeverReplacesTheNewerCopy`.

**Cost.** None. A server that stays off until after the next failover still cannot know.
