# One verdict for each name

`restore` and `recover` judged a volume in four places, and each output saw other pieces. Now one pure function, `Judge.verdict`, feeds the text, the JSON, the plan and the exit code. The options were weighed by reasoning, and nothing was measured.

| question | chosen | not chosen |
| --- | --- | --- |
| Is a volume already back? | The key `restored-from`, of up to 320 bytes | The size of its epoch, which `--for-restore` makes meaningless |
| A vote for a takeover | Leave the volume open | The decided primary, which is a dropped copy if the vote won |
| A name that only claims know | A row in the plan | Bringing it back unasked, though it may have been deleted |

A lost cell whose survivors hold a decided deletion used to come back. That may explain a deleted volume that a model once found after a recovery, but it was not reproduced. Such a name is now freed.
A seal no longer makes a takeover's vote look decided, which no test covers yet.

Two bugs stay open. A supervised copy that a wrong choice left out cannot be made whole again. Disks that return after a recovery can revive a cell that had no survivor, and no fix for that was tried.
