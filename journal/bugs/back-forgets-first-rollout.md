# After a second rollout, `rollout --back` leaves most nodes on the new release

**Found by** a model that tested the operator's tools on real processes. It repeated in all three runs, and passed without its trigger.

**How it showed.** A plain restart was begun during a held upgrade, and stopped at its first step. `--back` then exited with 0, with six of seven nodes still upgraded.

**Cause.** By reading: a new rollout replaces the record of a finished one, though its upgrade is still held.

**Open.** No fix has been tried. The touched machines could be carried over while the hold lasts. The script needs a built 0.6.0 in `OLD`.

**Test.** The script `upgrade/back-forgets-first-rollout` exits with 1.
