# A damaged state kept the other, good copy waiting

**Found by** a tester, which was a model, with `testing/faults/pairs/damaged-state-holds-up-good-copy.sh`.

**How it showed.** After a power cut one copy's `state.json` was damaged. Both agents ran, and the other copy waited for ever.

**Cause.** The new [wait for the peer](image-after-last-count.md) needs an answer, and an agent ignored all notes of a volume whose state it could not read.

**Fix.** It answers from `progress.json` alone. If the disk fails that read too, the operator must bar it.

**Test.** The script.
