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
- Members judge a credential each by itself, and one that is behind still answers a read or gives a promise. So disks that return while the command runs still grant a revoked credential's promote, which `MissedRevocationTest` expects. By reading, so does a quorum that was swapped in and lacks the revocation. If such members refused, sound failovers would wait. Callers would have to carry words, as they do for attaches, and we have not built that.

## A patch for credentials

An empty disk can say that it saved a revocation, and the returned disk that it has the seat. [One request for both](../experiments/revocation/informed-read.patch) passes `MissedRevocationTest` and the model. It has not been through the suite or run on real processes, so it is not in the product.
By reading, a credential would still pass a quorum that lacks the revocation after a later swap or rollback, or at level 4.
