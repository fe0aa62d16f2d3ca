# Wrong clocks, and keys under the horizon

## The problem

An HTTP write's stamp is the time in its key, and a cell cannot vouch for a key under its horizon
([consensus.md](consensus.md)). In 0.3.0 that failed in four ways.

- A node judged keys by its own clock. A storage server and the node beside it share one, so 70 writes under a clock 8 hours
  fast raised the horizon by 8 hours. Every later keyed write to the volume was `forgotten`.
- Within the 2 s that were allowed, any server could do the same for 2 s at a time, even with writes that were refused.
- No wrong clock is needed. Drivers on different nodes contend, and one that stands back for 64 writes finds its key under the
  horizon. Ten writers over 7 nodes got 22 `forgotten` in 700.
- A keyed promote from a fast clock was bad input, though a promote needs no key.

## Options

| option | why not, or why |
| --- | --- |
| More receipts, a horizon for each caller, or ranges of forgotten stamps | The first plan. But 0.3.0 Java clients compute each next state themselves, and carry it to members. Any change to the form or the rules of `Receipts` breaks them for good, whatever the protocol level. A horizon for each caller also keeps harming its owner after the clock is right |
| A table of keys under a reserved key of the volume | It takes from the user's 8 KiB, and is written out in each slot |
| A ticket from the cell in place of the time | It needs no clock, but costs a read before each write, and does nothing for the programs that exist |
| Keep each receipt for a least time | It caps a volume at 64 writes in that time |
| **Members remember dropped receipts, in memory** | Chosen. No stored form changes, so it needs no protocol level, and a member that forgets costs only an answer |
| **Judge keys by the median of the nodes' clocks** | Chosen. The memory is bounded, so the horizon must still be kept out of the future |

Only the chosen two were built.

## How it works

A member that learns overlapping states knows every receipt that was dropped between them. So it can say: up to this state,
no command with this id and a stamp above this one was applied. That is a fact about decided slots, and one member's word is
enough. The driver then follows the cell from that state, and for as long as the receipts overlap it knows that the key is
still absent. It proposes the write with a stamp above the horizon. A value stands for one slot only, and the new receipt's
stamp is above the key's, so a later try is held off as before. If the member has the receipt, that is the answer. A driver
follows the cell in the same way from its own first look, so members are asked only after a gap. `once.pml` has both rules.

What each part gains: the cluster's clock stops the lasting harm, and the members' memory stops that from busy writers and from
clocks under 2 s fast.

## Volumes that are spoiled already

The rule in this section applied writes twice, and [0.6.0 dropped it](bugs/paused-gateway-applies-twice.md).

A horizon cannot fall, and after a restart no member remembers what lies under it. Nothing stored can then tell a new key from a
retry of one that a fast clock made with the same time. So healing must assume something. When a member's horizon is over a
minute ahead, it goes by time: a key was not applied before it was made, so one that is younger than the member's memory is ruled
out by that memory. Only keys under a minute old are taken so. What is left is a key that was taken from the future, and is
retried in the very minute after its own time comes; until then it is refused as ahead. Tombstones have no such memory, so a
spoiled name that is deleted must be created without a key.

### Why that last case cannot be closed

Take a cell whose horizon is an hour ahead, whose members have restarted, and a write that arrives with a key of this moment.
In one history a fast clock made that key hours ago, it was applied, and its receipt was dropped. In another a right clock made it
just now, and the fast clock's key was a different one. A dropped receipt leaves nothing but the highest stamp, so both histories give
the same bytes on every disk, and the same request. Whatever a node does, it does in both. If it applies the write, the first history has it
twice. If it does not, the second has a right clock shut out by another's, and the same holds for every moment up to the horizon,
because nothing records where the fast clock's stamps began.

| way out | why it is none |
| --- | --- |
| Store the range of the future stamps | 0.3.0 did not. For later faults it moves the harm: right keys are refused while the time passes through the range |
| Keep every receipt from the future | While most clocks are fast nobody knows that they are. It is then every receipt, without bound |
| Remember which keys were refused as ahead | It covers only a caller that kept trying, and only while a member remembers |
| A ticket from the cell, or a flag for first tries | The programs that hold such keys send neither |

So one of the two must be assumed away. A second effect needs a caller that repeats a write a minute or more after it began, when each try
since the clocks were set has been refused as bad input, and that does so within the one minute after the key's time. The other choice fails every keyed write to the
volume, `attach` included, for as long as the clock was ahead. We kept the first, and [the promises](../docs/promises.md) state it as an assumption.
A write that names an epoch is safe even so once that epoch has ended, and a promote always is.

A backup that is dated in the future is the same kind of case. Either its date is wrong or the nodes' clocks are slow, and slow clocks
would give out epochs twice. Starting the epochs at the backup's date is no cure, as two restores of it would then start alike. So `restore` still
refuses, and `--ignore-backup-date` (now also `--trust-node-clocks`) lets the operator say which it is.

## Expiry when the clocks are set back

Expiry followed a jump back at once, since that is what ends the outage after a jump ahead. So setting most clocks back revived every credential and token that had expired, stolen ones too.

| option | why not, or why |
| --- | --- |
| Time never goes back | One jump ahead locks every server out for good |
| Doubt a jump back for an hour, like one ahead | It adds an hour to the outage, and only delays the revival |
| A floor that rises by the monotonic clock alone | It tells an undone jump from a new one. But a cluster that was founded under fast clocks refuses everybody once they are right, and needs a command to lower it |
| **The span that a node has counted by its monotonic clock** | Chosen. It is that floor with a start. What has expired lies within it, and what is issued after fast clocks are corrected mostly lies before it |

`ElapsedSpan` is saved every 10 s. Its end gains or loses up to a sixteenth toward the cluster's time, which makes up for drift and downtime. So after a jump ahead that lasted 16 hours, credentials end up to an hour early.
Seven real nodes that were restarted three days back, with libfaketime, went on refusing a credential that had expired seconds before, and took one that had not.

**What is left.** Clocks that were right and are set back look the same on every disk as clocks that were fast from the start and are corrected. In the second case the span lies in the future, and would one day refuse good credentials.
So a difference that lasts a week is believed, and the span starts again. A node also knows nothing of what expired before its span began, or in downtime that it has not made up. Revocation reads no clock, and remains the way to end a stolen credential.

## Measured

Seven nodes on 6 shared cores of a very busy machine, with libfaketime on one node. The writers put to one volume in closed
loops for 12 s, over all 7 nodes. The counts are of interest, and the rates are not.

| | 0.3.0 | 0.4.0, on the same folders |
| --- | --- | --- |
| ten writers | 22 `forgotten` of 700 | 0 of 957 |
| forty writers, for 6 s | | 0 of 1,282 |
| a volume spoiled by 8 hours under 0.3.0 | `forgotten` | `ok` at all 7 nodes; ten writers got 0 `forgotten` of 884 |
| a node 400 days fast: a right key with a 30-day token; a fast key; a fast keyed promote | | `ok`; bad input; `ok` |

Contention between drivers is as it was: the slowest 1% of those writes waited 1.5 to 1.8 s in both.

## Every use of the time of day

| use | with a wrong clock |
| --- | --- |
| request keys | As above |
| checking a token | By the cluster's time, and the span above. A fast node used to answer 401 to everybody |
| making a token | The command works offline, so the expiry is off by its machine's error. It prints the date |
| a node's certificate | It began a day before the node's time at start, so a fast clock spoiled it until a restart. It now begins in 1970 |
| the authority's certificate | Likewise, and a slow clock ended it early. It now has no expiry: ten years protected nothing, as nothing renews it |
| a backup's date | `restore` refuses a backup from the future, so it is now the nodes' time, if they agree |
| first epochs of `restore` and `recover` | The nodes' median, as before |
| key rotation, timeouts | They read no wall clock |
| a driver's check for a resumed snapshot | A jump costs one more round |
