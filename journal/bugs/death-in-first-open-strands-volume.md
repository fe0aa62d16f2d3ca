# A volume never opened if its primary was wiped in the first open

**Found by** a tester, which was a model, with `testing/faults/pairs/death-in-first-open-strands-volume.sh`.

**How it showed.** The primary died with its disk while it made the second copy. It came back as a primary that was not whole.

**Cause.** The volume stopped being new when `first-epoch` was put, before any host was served.

**Fix.** In its first epoch a volume is new until `last-served` says that it was served. A primary that makes it again promotes first, so that an attach from its earlier life cannot land. See [the design](../evidence-of-copies.md).

**Test.** `EvidenceTest.volumeOpensThoughItsPrimaryIsWipedInTheFirstOpen`.

**Cost.** One more write to the cell in a first open. The volume still waits for that primary to run again.
