# `trust-copy` takes a half-made copy of 0.7.0

**Found by** a model that tested the latest fixes of supervised volumes on real processes.

**How it showed.** After `trust-copy --accept-loss`, such a copy served zeros and replaced the whole one, in two of two runs.

**Cause.** 0.7.0 did not mark a half-made copy as partial.

**Fix.** **Open.** No fix has been tried. A state of 0.7.0 that is not whole could count as partial.

**Tests.** The script `pairs/trust-copy-takes-old-half-copy` exits with 1.
