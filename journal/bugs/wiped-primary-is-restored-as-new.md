# A restore gave hosts zeros from a wiped primary

**Found by** a model that read the code.

**How it showed.** The backup was from before a volume's first opening, and `--trust-records` named a primary that had lost its disk. It made a new copy, and hosts read zeros.

**Cause.** A missing first epoch was taken for proof that no host had written.

**Fix.** A restored volume with no first epoch is new only on an operator's word. `trust-copy` now takes such a volume. A server with blocks serves them, and one with none starts with zeros [if `--empty` is given](trust-copy-of-empty-server-strands-blocks.md).
Asking the backup's secondary would need no operator, but the blocks may have moved to any server since.

**Cost.** A supervised volume that truly was never opened needs that command after a restore.

**Tests.** `EvidenceTest.restoreFromBeforeTheFirstOpeningMakesNoZerosUnasked`, and the script `pairs/wiped-primary-is-restored-as-new`.
