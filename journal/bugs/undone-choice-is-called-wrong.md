# After a wrong choice was undone, `restore --claims` advises undoing the right one

**Found by** a model that tested the fixes of the tools.

**How it showed.** The wrong primary had saved its restored record. Its later claim made the command exit with 4, and advise another forced deletion. The command changes nothing itself.

**Cause.** That claim is the latest record before the second revival, and looks like one that the operator overlooked.

**Fix.** The command no longer takes the side of a record that may itself come from a restore or a recovery, which shows in an epoch far above its copy's first. It says that two choices may disagree, and that nothing should be deleted before the runbook's two cases have been read.

**Why it still exits with 4.** Take a second history. The first restore gave the volume to s1 rightly, and hosts wrote for a month. Its cell was then spoiled and deleted by force, and a mistyped plan gave the volume to s2.
The backup, the catalog, the volume's keys and all claims are then just as after an undone choice. To pass over s1's claim would call that volume back, and hide the loss of a month's writes. Naming the deleted epochs in the mark would do the same.

**Cost.** A true wrong choice for a volume that was restored before gets the longer advice too.

**Tests.** `JudgeTest.aRecordOfAnEarlierChoiceIsReportedButNotCalledTheRightOne`, and the script `recovery/undone-choice-is-called-wrong`. The script first asked for exit status 0 at once, which the second history rules out. It now asks for the new advice, and for 0 once the record is removed.
