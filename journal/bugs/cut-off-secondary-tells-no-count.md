# The image of a secondary that had told no count overwrote the good copy

**Found by** a tester, which was a model, with `testing/faults/pairs/cut-off-secondary-tells-no-count.sh`.

**How it showed.** A new secondary was cut off from the nodes, and so never learned of its attach. The pair served on. After a power cut it started on an image, heard its primary, promoted, and replaced the primary's blocks.

**Cause.** Counts belong to an epoch, so two copies in different epochs tell none. The primary's answer, that it had heard nothing, passed for proof.

**Fix.** A restarted secondary does not promote while its primary may be whole and has heard no count in that epoch. The primary goes on instead, and the cell has its count. An answer says whether its sender may be whole.

**Cost.** Such a secondary waits if its primary runs and cannot promote.

**Limit.** [Two cases are left](image-from-between-epochs.md).

**Tests.** `EvidenceTest.secondaryThatToldNoCountLetsWholePrimaryGoFirst`, the searches with `UNCOUNTED` in `testing/model/cases`, and the script.
