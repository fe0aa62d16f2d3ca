# A folder that missed epochs before an upgrade overwrote the good copy

**Found by** a tester, which was a model, with `testing/faults/pairs/old-folder-passes-skipped-epochs.sh`.

**How it showed.** Under 0.7.0 a server booted without its disk, and became the primary. The disk came back at the first start of the new release, and its old blocks were served.

**Cause.** Release 0.7.0 puts no `last-served`, and a missing key counted as no objection.

**Fix.** With no key that could tell, a copy that has just started and has skipped an epoch is not whole. One that has run in a link all along still passes, so a switchover beside an old agent copies nothing.

**Test.** `EvidenceTest.folderThatMissedEpochsBeforeTheUpgradeIsNotWhole`.

**Cost.** During the upgrade, a primary that is off while a switchover is granted is copied in full. If its peer is lost too, it needs `trust-copy`.
