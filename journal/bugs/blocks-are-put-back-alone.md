# Old blocks under a current state passed for whole

**Found by** a tester, which was a model.

**How it showed.** Only `blocks.raw` was put back on a stopped server, and hosts read old blocks.

**Cause.** The counts that expose an image are in other files.

**Fix.** The image has [a mark that no copy of it has](running-copy-truncated.md). `trust-copy` still takes such blocks, by the driver's new order `accept`.

**Limit.** A tool that overwrites the file in place and never truncates it, such as `dd conv=notrunc`, keeps the mark. So does a file that was only moved away and back. The manual assumes that no other program writes to the image.

**Tests.** `qemu_test.py`, `EvidenceTest.blocksThatWerePutBackAloneAreNotWhole`, and the script `pairs/blocks-are-put-back-alone`.
