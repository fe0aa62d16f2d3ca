# Keys with no room for the mark hid a wrong primary

**Found by** a model that tested the fixes of the tools.

**How it showed.** Such a volume was restored on a dropped copy. True claims and a corrected plan both called it superseded, and exited with 0.

**Cause.** The checks of a wrong choice needed the mark.

**Fix.** A volume with the saved keys and no room for a mark is the restored one. It is judged by [the same rule](plan-passes-recreated-volume.md), and is otherwise already back.

**Cost.** After a later failover, a rerun with the old plan or claims calls such a volume a conflict.

**Tests.** `JudgeTest.norIfItsKeysLeftNoRoomForTheMark`, and the script `recovery/full-keys-hide-wrong-primary`.
