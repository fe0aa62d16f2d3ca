# `trust-copy` of an empty server could not be taken back

**Found by** a tester, which was a model, with `testing/faults/pairs/trust-copy-of-empty-server-strands-blocks.sh`.

**How it showed.** After a restore with no first epoch, the operator named an empty server, and then the one with the blocks. The first had made zeros, and the second was foreign from then on.

**Cause.** [One word](wiped-primary-is-restored-as-new.md) meant both that a copy is good and that no host ever wrote.

**Fix.** The second needs `--empty`. A foreign copy also no longer logs its reason again at each question of a host.

**Tests.** `EvidenceTest.restoreFromBeforeTheFirstOpeningMakesNoZerosUnasked`, and the script.
