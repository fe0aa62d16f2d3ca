# A client withholds a record that is older than one it has seen

## The problem

Nodes cannot notice some rollbacks: two old disks of one cell, a whole cluster on disk images, a vouch for an old disk, or a snapshot of a node's memory.
They then hold the very bytes that a true history could have left, and can give an epoch a second primary (`LimitsOfWitnessesTest`).
The storage server that was granted the forgotten epoch still knows of it. But its client passed on the older record, and nobody was told.

## The rule

When a request begins, the client notes the newest record that it has of the name. It withholds the answer if the cell's state has a lower epoch, or another record for the same epoch.
It then reports both records to some node each minute, until a read agrees. The locations file has always held each held volume's record, so a promote pays no write and no message.

| choice | why |
| --- | --- |
| Compare with what was known at the start | Concurrent answers overtake each other |
| Compare the cell's state, and not the result | A retried grant rightly gets its first record |
| Read again if the state is not known to be current | After a client's restart, one member that is behind can answer a retry from its receipt. Only such a retry pays the round trip |
| Go by the name, and not by the cell or the volume's identity | A name's epoch rises through a deletion, `recover` and `restore`, so they need no exception. And a deleted volume that a rollback brings back is caught |
| Judge each answer, and latch nothing | A latch would also catch a cell that later passes the lost epoch. But it would block failovers after the true members have returned, and it would need a command to clear it on every server |
| Withhold `forbidden` from a write too | A server that was attached after the image would be told that it has no copy |

A route is dropped when its cell goes, so the record of a held volume's earlier cell is kept beside the routes. It is an optional field of the locations file.
Gateways have no guard, since they save no records and go back in time with their nodes.

## What it catches

`RollbackCatchTest` has five faults: two old disks, all disks old, a vouch, the standing vouch, and a memory snapshot. In each, s1 is granted epoch 2 and the nodes forget that. Then s1 checks its epoch.
The table gives the faults, of five, in which `status` shows the alarm. Without the guard it is none.

| what s0 has done meanwhile | s1's client has restarted | it kept running |
| --- | ---: | ---: |
| nothing | 5 | 3 |
| was granted epoch 2 | 5 | 3 |
| that, and a write that all members know is decided | 5 | 5 |
| went on to epoch 3 | 0 | 0 |

That is 26 of 40. In 8 of the misses s1 is refused with epoch 3, which looks like a true successor. In the other 6 a running client is told that its own record still holds.
That can also happen while s0's write is only a vote, as the members are then still in the client's slot. The test at first raced that decision, and now waits for it.
A running client that still holds its own decision can also teach it to the nodes again, and then has nothing to report.

**It does not prevent the second grant.** s0 never saw epoch 2, so its client has nothing to object to. In all 30 cases in which s0 asked, it was granted the epoch.
The guard keeps s1 from acting on the wrong record, and it calls an operator. If s1 asks first, that can be before any harm.

It also misses a forgotten `put` or `cas`, a record that only a watch's notices brought, a volume that was created after the image, and a record from the last second before a client was killed. Lists are not checked.

## A wrong guess

I expected a running client to do better than a restarted one. It did worse, with 8 alarms in 20 cases against 15.
A driver tells the members which slot it knows, and they send no state unless they are ahead. So members that were behind never showed their record, and the request just timed out.
Now a timeout is followed by one read with no cached state, at most once a minute for each client. That gained 3 cases.

Members that have reached the same slot by another history still look like agreement. A digest of the state in each reply would show that, at the price of bytes in every promote. It was not built.
An agent's `/readyz` and `/metrics` read one of its volumes with no cached state, so an agent that is scraped finds what a restarted client would (`AgentRollbackTest`).

## False alarms

`RecordGuardTest` and `RollbackTest` keep the cases that could misfire: overtaking answers, a retried grant, a reused name, `recover` and `restore`.

## An independent check

A model that wrote none of this looked for false alarms on seven real nodes. One agent kept running, one was stopped meanwhile, and one was of 0.6.0.
Their volumes were deleted and created again, deleted by force, restored, and recovered from older folders. All 18 promotes that followed were granted at the first try, and no alarm was raised.

It also put all seven on older folders and vouched for them. A restarted agent answered `rolled_back` to a read and a watch, and `status` showed the alarm.
The failover of an unchanged volume was granted, and the runbook's promotes ended the refusals.

It found that `restore` and `recover volumes` ignored the same evidence. On a cluster that had gone back they exited with 0, though the backup or the claims had a later epoch than the living cell.
They now name each such volume (`RollbackTest`). That costs `restore` one more read for each volume that exists, and gives the operator a whole list, where `status` has a few examples.

It left one miss as it is. A volume that was created after the image is answered as missing. The name's entry is then below the client's epoch, but so is that of a deleted volume whose shard was rebuilt, and that would be a false alarm.
