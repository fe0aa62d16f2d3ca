# `rollout --back` trusted a hold that was never confirmed

**Found by** a model that read the upgrade's code. Another showed it on real processes.

**How it showed.** The node that raises the level was cut off in the middle of `upgrade hold`, which exited with 4. `rollout --back` then said that nodes could go back, and ran its program. Had the level risen beyond the cut, those nodes would have exited at the heal, as in [the earlier bug](upgrade-hold-misses-risen-level.md).

**Cause.** The hold was saved before it was confirmed, and a rollout took any saved hold for proven.

**Fix.** The hold is saved as `unconfirmed` first, which keeps the level down, and as `true` after the proof. A rollout that finds the former must prove it itself.

**Cost.** One more change of the roster, and a new value of its setting. 0.5.0 reads that as no hold, but never raises the level to 4.

**Test.** `UpgradeHoldTest.aRolloutTrustsOnlyAHoldThatWasConfirmed`.
