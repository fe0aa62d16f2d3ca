# A volume has an identity, and recovery never guesses

A model that wrote none of the code wrote this page, from the commits, the design's notes and its own checks.

## The problem

0.6.0 had five wrong answers of one kind. In each, a command or a watch guessed a volume's history from the size of an epoch, or from the last record that it had.

| wrong answer | the guess |
| --- | --- |
| [A dropped copy came back as primary](bugs/recovery-with-wrong-clocks.md) | The last known primary is still the primary |
| [A name's epochs were used again](bugs/create-before-restore-reuses-epochs.md) | A volume that has passed the backup's epoch is the backup's |
| [A deleted volume came back](bugs/recover-prefers-unclaimed-cell.md) | Rival cells can be ranked by their epochs |
| [So did a stopped creation](bugs/recover-revives-barred-primary.md) | A cell with no rival had its name |
| [A watch missed a deletion](bugs/watch-misses-deletion.md) | A new cell with an era's epoch is the same volume, recovered |

## The options

| option | verdict |
| --- | --- |
| More rules for the guesses | Each page above has such fixes. Different histories leave the same rows, so one always remained |
| A counter in the epoch's high bits | It is lost with the cluster, so two restores of one backup choose the same value |
| Have the operator give a floor for epochs | It is only as good as the operator's knowledge, and says nothing of who is primary |
| **Name the volume in its cell's id, and take the rest from proof or from the operator** | Chosen. No stored form changes, and a failover pays nothing |

Only the last was built.

## What each part ends

**Identity.** The top 24 bits of a cell's id name its volume. `recover` keeps them, and a shard refuses a replacement that does not. `create` and `restore` draw new ones.
A watch compares them, which ends the missed deletion. A `recover` of 0.6.0 would change them, so nodes turn it away, and a watch trusts the bits only once it has read its cell at level 5.
`identity.pml` checks that through an upgrade, and catches 5 planted faults.

**Claims.** A server saves a record before it acts on it, and the next epoch can go only to a server that this record or its mirror names.
So if all of those have made claims, nobody has acknowledged a block in a later epoch. That ends the dropped copy, and the claims bound the new epoch too.
`claims.pml` catches 6 planted faults. Two of them became rules of the runbook: claims are gathered after the loss, and after the servers' last calls have ended.

**Proof or a word, for names.** A rebuilt shard names a cell unaided only if the shard's survivors name it or a client wrote to it, and no other cell can have followed it.
Any other waits for `--keep`, `--drop` or `--keep-all`. That ends both volumes that came back.

**Early volumes.** `restore` names each volume of a backup's name that began in no era after the backup, whatever its epoch is now. `init --for-restore` begins an era at once.

## Silent servers and reused names

Claims first asked only the servers that a volume's records name. That proves who is primary, but not that the volume is its name's last: the next one can be on any server, and no record of the first points there.

| option | verdict |
| --- | --- |
| A line in the runbook | It was that at first. A server that is down looks just like one that was asked |
| Have servers save deletions | A server that missed the deletion still claims the volume |
| Count a server as heard if any row is its own | An output that is cut short lacks the very row that matters, and a server with no volume has no row |
| **Wait for a closing row from every known server, or for `--gone`** | Chosen |

The price is that one silent server holds up a whole restore until the operator names it. A barred server must answer too, since a backup's bar may have been lifted.
`recover` does not ask where the name's shard was never rebuilt, as the catalog then proves which volume is the last. Otherwise the loss of a zone would have the operator declare servers gone that are merely off.
A server that nothing knows of [cannot be waited for](../docs/assumptions.md#a-restore-is-told-of-every-storage-server).

## What it costs, and what is left

The operator has more to say. A silent server leaves its volumes to a plan, and a shard with no survivor lists all its unwritten volumes.
Where the servers are silent no disk knows more, so a wrong word still loses writes. A volume whose deletion left no trace on any node still comes back.

`delete --force` was planned as a seal, like that of `recover`. But a member takes no seal over a state that throws, or over a made-up one in the last slot. So every node erases the cell, and the name is freed last.

## An independent check

On seven real nodes, the model restored older folders and followed the runbook. It used claims with a byte-order mark and CRLF, an empty file for a silent server, a plan for the rest, and `delete --force` on a lost cell.
Each volume came back with the right primary, or waited. Watches of both releases followed a recovered volume, and the new one ended at a forced deletion.

| it found | now |
| --- | --- |
| `restore` and `recover` passed a living cell that was behind their input | [They name it](rollback-alarm.md#an-independent-check) |
| `status` still advised `--plan` with no claims. The runbook's own plan would then be refused, as the file existed | It advises only a look |
| The manual said that a `restore` of 0.6.0 is refused. It runs | The manual says so |
| A watch of 0.6.0 takes the name's next volume for its own after `delete --force` | The manual says so. The fault is in the released program |
| By reading: claims settle on a deleted volume if all servers of the name's next one are silent. The model has no deletions | [They wait for every server](#silent-servers-and-reused-names) |

It also undid nine fixes in one copy of the source, and each one's own test failed: the watch's identities, the refusal of an old `recover`, the doubt about an unwritten cell, the silent server, the early volume,
the erasure's further rounds, the client's guard, the level's wait for old callers, and the naming of a cell that went back.
