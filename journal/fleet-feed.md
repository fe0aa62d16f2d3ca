# One mechanism for the fleet's history and its feed

**Status: a design. Nothing here is built, and all figures are estimates** unless they link to a measurement.

## The problem

Nobody can see which volumes a failure touched. `history` takes one volume, so a rack's 60,000 would take eight hours. A control plane that wants all changes needs a `follow` for each of 40,000 servers.

| | must |
| --- | --- |
| The list | Show a period's changes by server or rack, with a summary, and say when it may be incomplete. A rack's take under 10 s |
| The feed | Resume from a token after its reader or any node restarts. Show only granted records, never go back for a volume, and tell of a gap. Keep up with a zone's death |
| Both | Add no datagram, sync or file write to a promote |

A zone's death is 1.3 million promotes, since two volumes in three have a copy there, and as many attaches.

## Where changes are kept

| option | cost | trouble |
| --- | --- | --- |
| Leaders push to a few log cells | A second consensus write for each change, in batches | A leader can die between its grant and its push, so the log has gaps that nobody knows of. The log cells are hot just when their zone has died |
| The catalog keeps each record | No new cells | The same gap. Shards are rewritten whole, and are nearly full |
| Each row gets its node's change number, and a reader asks for rows above a number | 8 bytes a replica, and a new stored form | It is exact and durable. But it has no past, so the list needs a second mechanism, and deleted rows tell nothing |
| Compare two lists of all volumes | No new code on nodes | 2 million reads for each look, and no times |
| **Read the files that members [already write](history.md)** | Nothing new on a promote's path | The files are not synced, and one change has up to 11 lines on 7 nodes |

The last is proposed, because it alone serves both and costs a promote nothing.

## The mechanism

**One new request gives the lines of `changes.log` after a position.** A position is the file's random id and an offset. A node draws a new id at each start, and writes a line that says so, with whether the last run closed its log.
It writes such a line too when it has dropped notes. So a reader can tell every place where a node's lines may be missing: at those lines, and at a position whose file has been rotated away.
The node filters by time, server and prefix, and sends names once a page. It answers from the history's own thread, and not while it is in a storm.

One class, on a gateway or in a command, keeps a position for each node and pulls pages, 64 at a time. It has two users.

**The list** starts at a time, and merges lines as `VolumeHistory` does today: only a decided line makes a change, and votes date it. It reads the volumes that have votes and no decided line. "Still has one copy" is the existing list of such volumes, which is indexed.

**The feed treats a line as a hint, and shows only what a read then finds,** as [`follow`](follow.md) does. That gives both rules of safety with no memory: a read shows only granted records, and never an older one than an earlier read did.
Showing decided lines directly would be cheaper. But a slow member logs epoch 3 after another has logged epoch 4, and a reader that has restarted no longer knows that it showed 4. The token would have to hold an epoch for every volume.
The price is that the feed may skip a record which lasted under a second or so, and repeats some after a restart.

| rule | why |
| --- | --- |
| Votes are hints, and decided lines are not needed | Four members vote before a grant. They may learn of it many seconds later |
| A hint stays until a read shows its slot as decided | The first vote can be read before the others are cast, and their lines may be lost |
| A token never passes a hint that still stays | A reader that restarts gets the hint again |
| A hint whose slot stays open for a minute is settled by a write that changes nothing | A lone vote could otherwise hold the token back for good. This needs a model's check |
| The feed says `behind` while four nodes that may share a cell are silent, and `gap` if four such have lost lines | With fewer, some voter's line remains. Lists already have this test, in `inventory/Coverage` |
| After a gap it reads all cells of those nodes, and then says `current` | A zone's power cut always makes one. The index gives a node's cells by its partners |

## Estimates at full size

| | figure | from |
| --- | --- | --- |
| A token | 34 KB | 2,800 nodes, at 12 bytes. It fits a request's body and no header. It is sent once a second, and not with each record |
| An idle feed | 1 request a second at each node | It is one reader's poll. Ten readers cost ten times that, so a gateway should share one among its streams |
| A rack's list | 40 MB, and 2 to 4 s | 120,000 changes in 11 lines of 30 bytes. Each node reads its 16 MiB at most, all at once |
| A zone's lines at one node | 16,000 | 2.7 million changes in 11 lines, over 1,870 nodes. **That is all of today's queue of 16,384 notes,** so measure it first |
| What the files hold | Some 10 such storms | 8 to 16 MiB, at about 110 bytes a line |
| A zone's reads | 0.25 s of a core at each node, and 1 to 3 minutes for one reader | [A thousand checks](many-in-one-call.md#through-leaders) took 61 ms on four cores, with the caller |
| New code | 900 lines, and 200 more for the status page's picture | The request 120, the puller 200, the feed 250, the list and its summary 180, and the interfaces 150 |

One reader is thus minutes behind a zone's death. If that is too slow, split the feed by catalog shard, as `create --part` does. Within one run a reader could also show a decided line without a read, once it has read that volume.

## What is open

- A bar's forced changes, a forced deletion and a recovery log no vote, or no line at all. Each needs a line, or must count as a gap.
- The feed's reads must yield to failovers. Whether the background lane is enough for that needs a wave with a feed beside it.
- A tenant's token can have the feed, filtered by its prefix on the nodes. Its token then still shows how much every node has logged.
- The simulator's nodes have no files. `Logbook` needs a folder in memory there, before a judge can compare the feed with what cells decided.
