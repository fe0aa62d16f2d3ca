# A log that had lost synced votes took a vouch

**Found by** a model that tested 0.7.0 on real processes.

**How it showed.** One spoiled block was reported as a copy or a `chown`. After the advised `vouch --moved`, epoch 2 had two primaries.

**Cause.** One flag stood for a sign of a copy and for the proof that the log ends before its synced position.

**Fix.** `Doubt.LOST_SYNCS` is saved in the start's first frame, and voids the seats as a witness's word does. A position in whole seconds in a copied folder is only a sign, as zip gives files such dates. A sync that fails to save its position takes it back, or a good log could be condemned. No test covers that last step.

**Cost.** Such a cell needs a refill or a recovery. If `store.id` has lost its time too, the loss still cannot be proved.

**Test.** `DoubtfulLogTest`, `DiskStoreTest`. The script is `testing/faults/runbooks/damaged-log-called-a-chown.sh`.
