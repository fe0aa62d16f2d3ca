# The supervisor: the rule, written once

A trial by a model put QEMU volumes on Tidepool 0.6.0, as a new user would. It lost none of 59,090 writes, but took 410 lines, of which 94 concerned QEMU.
One default of QEMU's lost 674 writes, and a deposed primary answered reads in every run. The project itself had the rule twice more, in [Harborline](harborline.md) and its Python twin.
Both are gone. Unless a figure is given, an option below was rejected by reasoning.

## No sequence, only a state

`Copy.step` looks at what is saved, what the driver last said and what was heard, and starts the one next task. Notes between servers carry states too, so they need no order or retry.

- **No state for a promote that is under way.** Mirroring to one server too many is safe, so a promote is repeated only while its reason lasts. A watch tells of one that lands late.
- **A link that broke is never resumed.** The copies may differ in unacknowledged writes. Dropping the secondary and copying in full is always right, and slow. Only a [drained one](#a-restart-without-a-full-copy) is.
- **A new volume starts on one copy.** Its primary drops the secondary and recruits it again. That costs two epochs, and removes the only case in which a secondary was whole without being copied to.
- **A switchover is the operator's ordinary command.** The old primary drains when it hears, and not before it asks, so nothing is saved for it. If the drain fails, the blocks are copied.
- **The mirror draws a link's ticket.** If the primary drew it, a repeated offer would open an empty disk under the same name, which the primary would then call whole. The model shows it as `NO_TICKET`.
- **A former copy asks before it is deleted.** At first a record with two other servers was enough. But an operator's `attach` of an empty server, beside a dead primary, would then have deleted the last copy.

## Reads

| option | verdict |
| --- | --- |
| Mirror each read, as Harborline did | It needs no clock, but QEMU cannot |
| A `check` before each read | 2.2 ms a read in the trial, and a healthy pair stops with Tidepool |
| The secondary promises not to *promote* | It delays the promote, and an operator's promote or `bar` passes it by |
| **The secondary promises not to *serve*** | Taken. Whoever makes the promote, the one who waits is the one who promised. After a silence the promise has already run out |

| who ends the lease | verdict |
| --- | --- |
| The agent sends a fence | It may be paused |
| The driver stops its daemon | When a paused server wakes, the daemon can answer first. `drivers/check` shows that stale read |
| **That, and a kernel timer that kills the driver, whose daemons die with it** | Taken. A driver that runs only stops the daemon, so a pair outlives a cut while Tidepool is down |

## How a server learns of its volumes

The first plan was a stream of a server's volumes. But nothing needs doing for a volume until a host opens it, and the host must ask where it is served anyway.
So that question announces the volume, a primary's offer announces it to a recruit, and the folders do after a restart. Hearsay only leads to a read.

New epochs now come from one [stream](follow.md), without its list, in place of a watch for each copy. A former copy is not in that stream, so it reads every 10 s until it is released.

A key with the primary's port would have spared the question. Then each failover costs a write, and every waiting host polls its cell in the middle of a storm.

Addresses are settings of the roster, which nodes of 0.6.0 store and pass on. A field in the server's entry would have needed the next level. Settings have few buckets, hence the limit of 50,000.

## Do the checks see anything?

The Spin model catches all its planted faults. One was missed at first: a new primary that still receives loses no block, since the old one's writes reach it. The model now also forbids a write beside a later primary.

`CopyTest` runs the real class in simulated time, with clocks that differ by up to 8%. At its first run it found that a host's questions kept the first epoch from being put, as reads and that write took turns by one timer.
On real processes that had only looked like a slow start.

Of 15 faults planted in `Copy`, its first tests caught 9. The other six needed a repeated offer at one moment, a failed drain or the like, and each now has a story or an invariant.

`tidepool conform` first passed the driver with `reconnect-delay` at 0, three times in three. The driver kills its daemon at QEMU's event, and won the race with the acknowledgement.
The fault now pauses the driver for half a second, and a write was lost at the first try.

The guide, run as written, lost its volume. A new volume took writes before it was mirrored, and the guide killed its primary at once. It is now served only when it has both copies, or its secondary has failed.

## A write that the mirror fails

`reconnect-delay` covers a lost connection. If the secondary's disk *answers* with an error, QEMU still acknowledges the write. At first the driver only killed the daemon at QEMU's event,
so a primary that died before its promote lost the write. The fault `disk-fails-and-primary-dies` showed that at its first try.

| option | verdict |
| --- | --- |
| The secondary saves that it is not whole | Its disk has just failed, and it may crash first |
| QEMU's `quorum` driver | It hands the host an I/O error in place of a wait |
| A thread of the driver holds errors back | All volumes' blocks would pass through one Python process, beside the leases |
| **A process for each mirror holds them back** | Taken. `nbd_guard.py` ends the connection at an error or an unknown reply, and the write waits as after any cut |

The guard runs beside the primary, so it covers any cause of an error on the other side. It takes one connection only, as a second try could succeed after a failed sync.
So a pair whose connection is reset no longer resumes: it needs a promote and a full copy. The guard's cost in time and memory has not been measured, and the sizes below are from before it.

That fault first paused only the primary's driver, and one run of it got stuck, with no logs kept. Later logs showed that the secondary's daemon can exit, which the primary's agent hears of.
So the likely cause is a primary that dropped its secondary and was then killed. The fault now pauses the agent too.

## Size

One run had 100 volumes of 4 MiB on one pair, with 9 nodes and 3 agents on 3 cores of a busy machine. No host wrote.

| what | figure |
| --- | --- |
| From the primary's kill until volumes were served again | 1.9 s for the first, 2.5 s for the last |
| Until all had two copies again | 15.7 s. A copy takes about a second of beats, and 8 run at once |
| An idle primary's agent and driver | 7% and 11% of a core |
| A daemon's share of memory | 1.8 MiB |

Each volume has its own beats and renewals, so that cost grows with their number, and one Python process would be full at some 900. One beat for each peer would lift that, but a promise must end for each volume by itself.

## An independent check

A model that had written none of this used the unpacked archive and the manual, before it read any source. Seven nodes and three servers ran in network namespaces on 2 cores.
Hosts were `qemu-io` behind `tidepool connect`, on two volumes of 16 MiB, and one reader stayed with the old primary. A script compared the first byte of each block read with its own ledger.

It tried kills and wipes of either copy, both killed at once, three kinds of pause, four one-sided cuts, an operator's promote, a switchover, an outage of Tidepool with a wipe in it, and a reused name.
Then it took a backup, failed over, erased the cluster, and restored it with `claims`. That one run had 29,568 acknowledged writes and 64,060 reads, and none was lost or stale.
The script read one record too early, so its pause of an agent alone missed the primary. The reader at the old primary got no answer in the first kill, the first wipe of a primary or the pauses.

| it found | outcome |
| --- | --- |
| The guide runs as written | |
| A reused name stayed on one copy, as both other servers had the deleted volume's folder | [Mended](#proof-of-a-deletion) |
| A hung daemon under a healthy driver held hosts for 7.2 s, with a pause of 7 s | Now in the manual |
| The manual did not say how `connect` gets its credential, that it ends with its volume, or that it needs a restart for a new cluster | Mended |
| In the source: one `release` datagram from anyone deleted a former copy, even the last | Notes are [sealed](#authentication) |
| Harborline's test killed every node, and nothing did since | A fault of `conform` does. An unanswered attach is still only simulated, and nothing runs fio |

## Authentication

Anyone who reached a server's ports could use its volumes, and one forged offer emptied a former copy.

| key of the notes | verdict |
| --- | --- |
| A secret in the volume's cell | Every reader could fetch it |
| One secret for all servers | One stolen credential would speak for every server |
| Certificates | A further thing to issue, renew and revoke |
| **A key for each pair, which any node derives for either of the two** | Taken. It needs no state, and is kept, so a healthy pair still needs nothing of Tidepool |

The derivation includes both parties' generations, so a revocation changes it. A node gives one for each key of the ring, or a rotation would break pairs while nodes disagree on the active one.
In one run on real processes, activating a new key cost no pair an epoch, and a reader that had been revoked 70 s before could open nothing.

Against replay, a counter alone would still let a note be held back and delivered much later, and a time of day would be a new assumption. So a note repeats the last stamp that it heard from its receiver's clock.
A first contact costs one more beat. Notes are encrypted and not only signed, so the two random numbers that name a link serve as its TLS key, and the answer to a host can carry one.

QEMU's TLS would hide the mirror's errors from the guard, and Python has no pre-shared keys before 3.13. So a second daemon behind the guard speaks TLS.
For hosts, a secret export name would not do, as NBD lists its exports. A key file for the host's QEMU would be a further step for users. So `connect` starts TLS itself, with Bouncy Castle, and drivers must now serve NBD.

`qemu-img bench` through `connect`, with everything on 3 cores of a machine at a load of 80. Each figure is the range of three runs in a row, and the two builds ran two minutes apart.

| | before | with TLS |
| --- | --- | --- |
| A write of 4 KiB, one at a time | 1.5 to 2.4 ms | 2.3 to 2.6 ms |
| Writes of 1 MiB, four at a time | 69 to 70 MiB/s | 91 to 95 MiB/s, which we take for the shared disk's noise |
| Reads of 1 MiB, four at a time | 750 to 1,090 MiB/s | 420 to 480 MiB/s |

The further daemon takes about 3.5 MiB. At first failovers took up to 2 s longer, as each daemon made its own Diffie-Hellman group in 0.06 to 0.98 s of CPU. The driver now gives it a standard one.

## Proof of a deletion

| evidence | verdict |
| --- | --- |
| "No such volume" | A new cluster says so before its `restore` |
| Another first epoch, or another identity | A volume that is created too early has both, and a restored one has a new identity |
| A watch's `deleted` | It is either of those |
| A tombstone with this volume's identity | Proof, but the name's next volume overwrites it, and that is when it matters |
| **The last epoch that the name's entry records as deleted** | Taken. A tombstone has it, and the next volume's entry keeps it. No stored form changes |

If that epoch is at or above the copy's own, in the same cluster, the volume was deleted. Two kinds of entry have such an epoch without a deletion. A shard's floor stands for names that have no row, and is passed over.
A name that was lost, or deleted by force, goes on at the time in microseconds, so a gap of over 65,536 epochs proves nothing either. That bound errs only towards keeping blocks.

## What a deleted volume left behind

`conform` once waited in vain for a deleted volume's folders to go, in `spare-killed`, and kept no logs. The case's name suggested the killed spare. Run alone on five busy cores, it failed in 3 of 5 runs.
In the two that we looked into, the folder was the evacuated secondary's, and held only `state.json`. The case passed only if the new primary happened to recruit that server again before the deletion.

Reading the code for the whole kind found three more ways. They were not seen on real processes.

| way | what stayed | fix |
| --- | --- | --- |
| A released copy kept its state, and was then forgotten as idle, so it heard of no deletion | A folder, and a row of `claims`, until the agent restarted | A volume with no blocks has no folder |
| A kill in mid-save left the draft of a state | A folder, for good | Drafts go with the state |
| The stream tells of a deletion only if it has told of the volume. One that came between a starting agent's read and its watch's first was missed | The blocks, until something else led to a read | Any copy that the stream has not told of reads every 10 s. That replaces the former copy's own timer |
| A new volume's blocks were made before any state was saved. After a crash between the two, no deletion could be proven | The blocks, for good | The state comes first, and a first copy that is not whole is made again |

Each has a test in `FormsTest` or `CopyTest` that fails without its fix. The proof that a drop needs is unchanged.

A released copy could have kept its state and gone on reading. But a server's reads would then grow with every volume that it ever had.
Its claim is not needed: claims settle nothing while a server that the latest one names has made none. `claims.pml` found no fault in five epochs, with a further step in which such a copy forgets its record.

The last fix has a price. If an operator changes the epoch of a volume whose first copy is half made, that server takes its blocks for another volume's and says so, as it did already a moment later in the making.

## A restart without a full copy

| option | verdict |
| --- | --- |
| The driver outlives its agent | Its lease ends, so hosts wait for the whole restart. It helps no reboot or upgrade of QEMU |
| The pair drains and waits | Hosts wait as long, and longer if the agent never returns |
| Compare checksums | It would cover crashes too, but reads both disks in full, and QEMU has no such job |
| **Drain, fail over, and list the blocks that change** | Taken |

After the drain both ends know that they are the same, by that link's ticket. The one that stops saves it, and clears it first thing at its start. The other forgets it at its next fence, with QEMU's bitmap.
A switchover is the same thing with an empty list. The price is that a server which stops for good is replaced a minute later than one that crashes.

QEMU 7.2's mirror takes no bitmap. Incremental backups run until at most 32 MiB is left. Hosts are then disconnected for the last one, and the mirror starts. If a pass does not halve what is left, all is copied. Any gain was enough at first, and a busy host then had 681 MiB sent for a volume of 256.

**A crash still costs a full copy.** Either side may then have writes that were never acknowledged, and no list of them survives: QEMU saves a bitmap only at a clean close, and only in qcow2.
A list that is synced before each write, as DRBD keeps, would have to sit in the path of the blocks.

**The check timed the machine by accident.** `rolling-restart` first fills its volume with 4,096 synced writes, under one wait of 60 s. Sent one at a time they took from 26 s to over that limit,
on a busy machine whose hypervisor at times took a third of its CPU. Nothing hung, and no thread used a tenth of a core: each write passes through five processes and back.
Running the competing simulator under `nice` did not cure it (39 s and a failure, against 44 s and a failure). The same writes now go 16 at a time, under the same limit.
Side by side, the old form failed twice, and the new one took 35 and 31 s. So a machine that is twice as starved would still fail.

## Evacuation

The aim was to retire a rack under load with no volume ever on one copy. An `attach` already replaces a secondary in one step. The trouble is that until it is answered, either the old or the new one may be let promote.

| option | verdict |
| --- | --- |
| Drop the secondary, and recruit as after a crash | No new code, but one copy for the whole copying |
| Mirror to both across the attach | No pause, but two leases, and a driver must end one mirror safely while it serves |
| The secondary passes its blocks on | The driver can do that already, but the seal then needs three parties |
| **Fill a spare that has no rights, drain, and attach while nobody is served** | Taken. A spare's failure costs nothing, and there is only ever one lease. Hosts wait for the attach, so a read must have been answered just before |

A server asks for its own cordon every 5 s, and its echoes tell its primaries. If each asked about its peers, nodes would get that many times the questions.
The model has the swap as one step, and catches a primary that serves before the attach, and a spare that lags.

The trials had six servers in three racks, seven nodes and all hosts on 2 cores. Six volumes had a ledger, and one took writes of 256 KiB without a pause.
The larger ones added 40 volumes of 4 MiB that no host had opened. Each row is one run. It counts the agents' log lines of a record with no secondary, apart from a new volume's first.

| build | volumes | outcome |
| --- | --- | --- |
| The second mirror below the first | 4, in `conform` | QEMU refused, as it mirrors only a topmost node. So it goes on top, and hosts connect once more |
| On top | 7 | Two volumes fell to one copy in 19 moves. One `serve` met a daemon that its lease had stopped. The other logged no cause; we take it for a failed drain |
| No order waits long for QEMU, a failed drain goes back to the secondary, and a switchover has 4 s | 7 | 0 in 53 moves |
| The same | 47 | A collapse: over 600 lines for each rack, and three of four evacuations did not end. All 40 were opened at once, and each broken link started more processes |
| Two moves at a time, one opening in 2 s, and a broken link halves a server's turns | 47 | Both evacuations ended, but in the second one server lost all its links at once |
| Notes are handed over in batches | 47 | **0 in 138 moves.** The racks took 53, 35 and 27 s. None of 86,939 writes was lost, and hosts waited at most 2.4 s |

We first blamed the pace alone. But the reader of notes waited for the supervisor's thread after each one, which is two wake-ups for a note, at some 200 notes a second on full cores.
That cause was inferred and not measured, and its cure was not tried without the slower pace. A stall of over 1.4 s still costs a pair its secondary, in an evacuation as at any time.

## Counting single copies

| option | verdict |
| --- | --- |
| A counter that each vote keeps | Ages would be exact, but every promote pays, and a vote would have to be decoded |
| Supervisors count | It misses servers that are dead or have none |
| The survey's pass | It is kept until seats change, and feeds no metric |
| **A pass whenever a node is asked for its vitals** | Taken. It does 64 rows a millisecond, and none in a wave of failovers. Its cost beside a storm was not measured |

A single copy does not make `status` exit with 5, since rollouts wait on that, and a volume may be created with one on purpose. After a server's kill, `status` and `list --one-copy` both gave 23.
