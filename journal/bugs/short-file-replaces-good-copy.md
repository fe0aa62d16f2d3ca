# A truncated image was copied over the intact one

**Found by** a tester, which was a model, with `testing/faults/blocks/short-file-replaces-good-copy.sh`.

**How it showed.** After a crash of both servers, the secondary's image had half its length. It promoted, and both copies ended up that short.

**Cause.** Any size but 0 counted as whole.

**Fix.** The state holds the size, and an image of another size is not whole. Two living copies also compare sizes, which covers states of 0.7.0. See [the design](../evidence-of-copies.md).

**Test.** `EvidenceTest.shortFileIsNotWhole`.

**Cost.** None.
