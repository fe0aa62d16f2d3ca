# A copy's mark of being whole outlived its blocks

**Found by** a model that tested the [new rule for copies](../whole-copies.md). That fix had brought the bug.

**How it showed.** A spare's files were deleted while it ran. It was recruited, restarted and promoted, and served zeros. Losing only the file of blocks did the same.

**Cause.** The mark was a file of its own, written by path, while the blocks went to a file that was open and had no name any more. The next start made an empty file of blocks, and believed the mark.

**Fix.** The mark is the last 8 bytes of the file of blocks, so deleting or shortening that file takes it along. The manual says so.

**Cost.** None.

**Tests.** `CopyTest.theMarkGoesWithTheBlocks`, and its twin in `storage_server_test.py`.
