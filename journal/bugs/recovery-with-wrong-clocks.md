# A recovery trusts the clocks, and the operator's word on the copies

**Found by** reasoning, when recovery was built. It is only narrowed.

**How it shows.** If most nodes' clocks and the operator's are slow together, a `restore` or `recover` can give out an epoch that a lost cell had granted.
If the plan is not checked, it can name a copy that was dropped after the last state that is left.

**What was fixed.** Every trace of a later time or epoch now counts. `recover --backup` checks the backup's date. Backups keep the cluster's
first epoch. The new epoch is above every one in the backup and the survivors. The plan marks a record that is only a vote.
The command's own clock is a witness too: it refuses if the nodes are over a minute behind it. And the new epoch is above each `last_epoch` of the plan, which the operator can take from the storage servers.
With seven real nodes a day slow, `restore` gave an epoch a day below true time before that, and now exits with 3.

**Not chosen.** Taking the later of the two clocks needs no refusal, but one fast laptop would then put an era above that of a later restore.

**Cost.** An operator whose own clock is fast must set it, or give `--trust-node-clocks`. A `last_epoch` that is no number is now bad input.

**What cannot be fixed: epochs.** Take a backup made at time T, and a new cluster whose clocks all say T + 1 hour. In one history they are right, and
this is the first restore. In the other, another cluster restored the same backup at T + 1 hour, ran for a day and was destroyed, and these clocks are a day slow.
The backup, the disks and the clocks are the same. Any epoch that is a function of them is used twice in the second history. Refusing leaves no way to restore in the first.
A random part could make a repeat unlikely, but the epoch would fall half of the time.

**What cannot be fixed: copies.** Three survivors hold "epoch 1, primary s1, secondary s2". In one history the four lost members granted s1's promote, and in the other s2's.
The survivors were cut off, and hold the same in both. Either choice loses blocks in one history. Only the storage servers know, so nothing changes until the operator names the copies.

**Test.** `LimitsOfRecoveryTest` has the dropped copy as an expected failure. `CopiesOptionsTest` and `RecoveryTest.aNewEraIsAboveTheEpochsThatThePlanSaysServersHaveSeen` have the two witnesses.

**An attempt to refute this** corrected it, and left it standing.
A second model found the two witnesses above, which the first fix had left out.
Neither helps if the operator's machine is slow too and the servers that saw the later epochs are silent.
For the copies, letting the servers claim each volume with their saved epochs fails in the same way, as a silent one may be the last primary.

**Ended in 0.7.0**, with its expected failure, by [a new design](../volume-identity.md): the servers' claims prove a primary, or the operator names one (`ClaimsTest`).

**What cannot be fixed: a deletion with no trace.** A backup has a volume, and its two servers claim it. In one history it was never deleted. In the other it was deleted after the backup,
while both servers were off, and every node that learned of that then lost its disk. The backup, the disks and the claims are the same. Bringing it back undoes a deletion in the second history, and leaving it out loses a volume in the first.
Only a deletion that waits for the servers would leave them a trace, and then one dead server would block it. No data is lost by the first choice, so that is taken. Both cases are now in the [assumptions](../../docs/assumptions.md#a-recovery-has-some-trace-of-what-happened).

**Checked** by a model that wrote none of it. Both arguments hold. A restore could mark its backup, but a copy of the backup lacks the mark. Claims give the later epochs only if their servers answer.
A deletion could leave a trace with the operator or beside the backups, but that can be lost too, and a deletion may not wait for it. Asking the operator about each volume adds no evidence.
