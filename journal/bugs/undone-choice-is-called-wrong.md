# After a wrong choice was undone, `restore --claims` advises undoing the right one

**Found by** a model that tested the fixes of the tools.

**How it showed.** The wrong primary had saved its restored record. Its later claim made the command exit with 4, and advise another forced deletion. The command changes nothing itself.

**Cause.** That claim is the latest record before the second revival, and looks like one that the operator overlooked.

**Fix.** **Open.** The mark would have to name the epochs of the revival that was deleted, which only the catalog's entry shows. Passing over all claims of a later era would hide a primary of an earlier recovery that the backup lacks. The runbook now has the operator remove the wrong record.

**Tests.** The script `recovery/undone-choice-is-called-wrong` exits with 1.
