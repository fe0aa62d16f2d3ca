# `trust-copy` takes a half-made copy of 0.7.0

**Found by** a model that tested the latest fixes of supervised volumes on real processes.

**How it showed.** After `trust-copy --accept-loss`, such a copy served zeros and replaced the whole one, in two of two runs.

**Cause.** 0.7.0 did not mark a half-made copy as partial.

**Fix.** 0.7.0 saved the same state for a half-made copy as for a deposed one. So a copy that it left as not whole takes no operator's word, and logs why. Its blocks are still kept until a new copy is whole, which calling it partial would have ended.

**Cost.** A good former copy of 0.7.0 cannot be trusted either. Its `blocks.raw` can still be written into a new volume.

**Tests.** `EvidenceTest.wordForCopyThatRelease07MayHaveLeftHalfMadeErasesNothing`, and the script `pairs/trust-copy-takes-old-half-copy`.
