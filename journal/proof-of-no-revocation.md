# When no row proves that a token is good

## The problem

A gateway [asks a cell's members](bugs/removed-server-token.md) whether a token is revoked. Four answers were enough, since the command may miss only three nodes.
Both sides counted names. But a node can save a revocation on one disk and answer from another. Two silent members and two whose disks were unmounted passed a token after the command had exited with 0.
A model found that while it fixed [the same fault of bars](proof-of-no-bar.md).

## Options

| Option | Trouble |
| --- | --- |
| Five answers, or six | It moves the limit by a disk, and fails a quorum whose rack or zone is down |
| The command needs every node | One dead node makes every revocation unknown, and four unmounted disks still pass |
| The rule of bars alone: four nodes that have checked in this run | A bare quorum with one restarted member refuses every good token, and its failovers |
| Each cell's state holds the revocations | A write in each of 2,000,000 cells, and a new stored form |
| A shard of the catalog speaks for calls with no cell | Shards get no notices, and one lost shard would end every token's lists |
| **Both sides count seats, as a read does** | Chosen |

We reasoned about the first five, and built none.

## The rules, and what each ends by itself

| Rule | The story that it ends |
| --- | --- |
| The command needs a quorum of each cell without the nodes that it missed (`InformedQuorum`) | The silent members came back in time to make the quorum, beside two empty disks. Bars share this code |
| It does so for readers and backups too | It looked at no cell if fewer than four nodes were silent |
| The check weighs its answers with `Tally` | Disks returned whose seats had been refilled |
| It leaves out members with a new seat or a notice, unless four nodes have checked | The quorum that saved the revocation was swapped out |
| A node heeds every notice from each start to its check, even one that it has only voted for | Disks returned between the command's write and its search, and so counted as informed |
| A call with no cell needs the proof of bars | Four of seven nodes passed a list |
| A gateway judges an operator's token alone only once it has checked | Four returned disks had compared rosters with each other |

The count of four or five (`Sources`) is gone. The check still takes one round trip.

## Wrong guesses

- We had held that no rule could both refuse this token and pass a good one after two plain restarts, as the four members hold the same in both histories. They do, but then the command must not succeed.
- A read after the search seemed to show an informed quorum. It counts whoever answers, the missed nodes too.
- The proof of bars first took seven nodes after a power cut. Nine nodes with a zone down would then never have checked, and one bar would have stopped every token. It takes six.
- The test of refilled seats stopped repair between the catalog's renewal and the volume's, by luck. Once mended it passed with the rule removed, as witnesses had found a disk old. It now cuts them off.
- `whoami` still answered 200 on real nodes. It goes by the gateway's word on purpose, as it tells nothing of any volume.

## Evidence

`testing/model/token.pml` checks the rules for a cell of three, with eight planted faults that it must catch. A search with five members did not end in the minute that we gave it.
`ReturnedDisksTokenTest`, `SmallClusterTokenTest` and `TokenCheckTest` hold the stories. Only the model shows the swapped quorum.

On seven real nodes, two were silent during the command and two ran on empty folders. Those four then heard only each other, on their own disks. Each story ran once on each build.

| Story | Before (410f91c1) | After |
| --- | --- | --- |
| The silent ones answer again once it is saved | Exit 0, and the token reads a key | Exit 4, and 503 |
| A reader is revoked | Exit 0, and the token reads a key | Exit 4. The token still reads, as the command warns |
| Repair has made the cells whole first | Exit 0, and the token lists three volumes | Exit 0, and it lists none |

## Cost

One caller read 500 volumes, unevenly, over HTTP from nine real nodes on five cores. Each run timed 2,000 reads with a server's token, in turn with as many with an operator's, which is not checked. The builds took turns, on a busy machine. All reads were answered rightly.

| Three runs each | Before | After |
| --- | --- | --- |
| Median, ms | 2.03, 1.84, 1.36 | 1.68, 2.02, 1.72 |
| What the check adds to it | 0.64, 0.73, 0.53 | 0.68, 0.81, 0.71 |
| p99 | 10.3, 14.9, 12.6 | 10.0, 10.2, 12.9 |
| Median with one of three racks dead | 2.17, 2.14, 1.42 | 2.64, 2.32, 2.26 |
| What the check adds to that | 0.93, 0.78, 0.56 | 1.14, 0.94, 0.93 |
| p99 with that rack dead | 16.7, 15.5, 12.7 | 19.6, 14.9, 15.9 |
| `credential revoke` beside two dead nodes, s | 7.8, 7.8, 8.2 | 7.8, 8.2, 7.7 |

The check added more in each pair, by 0.04 to 0.37 ms. The unchecked median itself ranged from 0.83 to 1.50 ms, so that is only a rough figure.

## What is left

- Two originals of clones have checked, and never start again. With two silent nodes they pass a call that has no cell, or a cell in which the silent nodes have new seats.
- Among fewer than four checked nodes, and fewer than six or than most of the cluster, a call with no cell waits. An operator's does too, at a gateway that has not checked. So does a bare quorum with a member that is behind. Four such nodes hold just what they would after a revocation that they all missed.
- A node of 0.6.0 cannot say what its seat is worth, and counts in full. The command of 0.6.0 counts names.

## Credentials

Members judge a credential each by itself, and one that is behind still answers. So a revoked credential is stopped only if every quorum has a disk with the revocation.
The command did not ensure that. An empty disk said that it had saved the revocation, the returned disk said that it had the seat, and only the node's name joined the two answers.

| Option | Trouble |
| --- | --- |
| A member refuses credentials from its start or new seat until it has checked | A sound failover through a bare quorum would wait |
| The command writes to every node again at its end | It moves the limit by two changes of disk |
| The command asks each node for its run before and after | Any node that restarts or dies meanwhile leaves it in doubt |
| **A node syncs the revocation in the request that asks for its seats** | Chosen |

We reasoned about the first three. Two requests ask for seats, and each now carries the revocation. With either part removed, just its own story in `MissedRevocationTest` fails.

| Request | The story that only it ends |
| --- | --- |
| The search | Four disks of a cell return before it. The cell is whole, so nothing else is asked |
| The read of a cell that is not whole (`InformedRead`) | Two disks return after the search, and make the quorum |

`remove-server` carries its revocation too. A request holds up to 200 revocations, and the command repeats its search and notices for each further 200.
A server may search for its own volumes, so a search under a credential is refused if it carries any.

**Wrong guesses.** The first version had only the read. The model passed, since it let every cell's quorum save, where the code asked only doubtful cells. It also moved too few disks to tell the difference. `QUORUM_MOVES WHOLE_BY_NAME` now catches that version.
Once the search saved too, every test passed with the read's save removed. So did the first test written for it: its disks were also in the catalog's quorum, so the search was repeated with them.

**Real processes.** Of seven nodes, two were silent. Two saved the revocation on empty folders, and got their own back while the command was paused before its search. It exited with 0. The two were then killed and started, and a caller reached only those four. Each build ran once.

| Promote | Before | After |
| --- | --- | --- |
| By the revoked server | Granted | `credential-revoked` |
| By a sound server | Granted | Granted |

In one upgrade from 0.6.0, both releases' commands revoked with three of seven nodes upgraded, and again at level 5. A caller of 0.6.0 then still listed and promoted with a good credential.

**Cost.** No code on a promote's path changed, and no sound promote waits where it was granted before. During the command, each answer to it waits for the node's next sync.
On seven real nodes with 900 volumes, in one run each on six busy cores, 1,000 names took 1 s and 12,000 took 3 s. With a node dead, one name took 5 s and 1,000 took 27 s.

### What still passes

This describes 0.7.0. A revocation now [leaves room for one old disk](bars-by-cell.md) in each cell, which ends the first two cases.

A revoked credential passes any four members that lack the revocation, until gossip brings it to one of them. At most three nodes were silent, so this takes a disk that was put back, and one of these:

- A swap or a new volume after the search seats such nodes together. `MissedRevocationTest` expects that of a swap, and Spin finds it (`OUTLASTS_SWAPS`). A [numbered list](proof-of-no-bar.md#a-design-that-would-end-them) would end it.
- A disk that had saved the revocation goes back to a snapshot, and is counted in full again. That is by reading.
- The cluster is at level 4, or the command is that of 0.6.0. Nothing is carried then, so the first story still holds.
