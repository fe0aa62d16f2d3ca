# Old blocks passed for whole if their mark was put back with them

**Found by** a tester, which was a model, with `testing/faults/pairs/blocks-and-mark-are-put-back.sh`.

**How it showed.** An operator ran `cp backup/blocks.* FOLDER` on a stopped primary. The host read old blocks, and the secondary's good copy was overwritten. Putting the whole folder back under a running primary also served old blocks.

**Cause.** `cp` freed the marks of both `blocks.raw` and `blocks.mark`, which looked like a folder that was copied whole. But the counts, on disk or in memory, were still new.

**Fix.** The second mark is gone. `blocks.mark` only says, by being there, that the image has a mark. So a copy of `blocks.raw` is `altered` whatever other files come with it, to the driver and to the gate.
A running driver also remembers a mark that it has seen, in case the empty file goes too. Old states or counts beside the true image lose nothing, since they can only make the copy give way.

| option | why not |
| --- | --- |
| Keep the second mark on the file of the counts, so that a folder that is copied whole still passes | A copy of a running folder can have old blocks and new counts. And the agent and the gate would each need a memory of the marks |

**Cost.** A folder that is copied to another disk is no longer whole, unless `blocks.mark` is left out. Nothing tells it from a backup.

**Limit.** The true file keeps its mark if it is [overwritten in place, or moved away and back](blocks-are-put-back-alone.md).

**Tests.** `qemu_test.py`, `FormsTest.rawImageThatWasCutShowsItThoughItHasItsSizeBack`, the script, and `pairs/folder-is-put-back-while-it-serves`.
