# Old blocks pass for whole if their mark is put back with them

**Found by** a tester, which was a model, with `testing/faults/pairs/blocks-and-mark-are-put-back.sh`.

**How it showed.** An operator ran `cp backup/blocks.* FOLDER` on a stopped primary. The host read old blocks, and the secondary's good copy was overwritten. Putting the whole folder back under a running primary also served old blocks.

**Cause.** `cp` frees the marks of both `blocks.raw` and `blocks.mark`, which looks like a folder that was copied whole. But the counts, on disk or in memory, are still new.

**Fix.** **Open.** None was tried. The second mark could be kept with the counts, so that whatever loses it also turns them back. And a running driver could take the loss of a mark that it has seen for an alteration.

**Test.** The script.
