# When no row proves that there is no bar

## The problem

A member that may have missed a bar merged the rosters of any four nodes, or five after reboots. If none had a row for the server, it voted.
That was sound only while few nodes could lack the bar. The command bounds the silent ones. It cannot bound the disks that were unmounted, or that go back to a snapshot later.
Two fixes had each made room for [one](bugs/bar-leaves-no-room-for-old-disk.md) [more](bugs/cloned-node-lets-barred-server-in.md) disk. `MissedBarTest` still gave a barred server a copy with two silent nodes and two unmounted disks, or three and two old ones.

## Options

| Option | Trouble |
| --- | --- |
| One more roster | It moves the limit by one disk |
| `bar` needs every node, and notices go | It deletes the most code. But four unmounted disks still pass for proof, and one dead node makes every bar unknown |
| `bar` counts each node that ever had another disk as missed | A disk can return at any time, so all bars are unknown after four replacements. It cannot see a later rollback |
| Only the rosters of the cell's own quorum count | Three pulls for each new seat, where one check now serves a second's seats. Done on demand, it adds rounds to each volume's first attach |
| Each cell's state names the last bar, and the catalog does so for new cells | A new stored form, which clients of 0.6.0 would have to carry from slot to slot |
| **A node counts only once it has made a check of its own in its present run** | Chosen |

We reasoned about the first five, and built none.

## The rule

Each disk that was away, old or empty comes back through a start. So the fact that a node has checked is kept in memory, and no mark or vouch stands in for it. A check ends with either of these (`BarProof`):

- Four nodes that have checked. Each ran through the bar, and then at most three lack it, or took it from a check since.
- Most of the cluster, and at least six nodes. With seven, the smallest cluster never checked after a cold start with a node dead. That is how the first nodes check after a founding or a power cut. Their tries double in width, up to 256 nodes.

A newcomer's introduction ends by the same proof.

A rebooted member that cannot check may still take the word of its cell's quorum from a caller, but only if the cell has no notice at all. A notice to others shows that their word may be empty, and its own disk may have lost what it saved.
Nor may it once it learns that a swap has brought in another node. That one may have missed the bar before it had a seat, and so left no notice. A second model found this: three such nodes and two old disks gave the server a copy.
We could instead have had newcomers flag their words, which would hold up fewer attaches. But a newcomer that has yet to learn of its seat would not.

## What no design avoids

Let a quorum of a cell start on disks from before a bar, and hear only each other and a caller. They hold and hear exactly what they would if power had failed at the time of those disks, the other nodes had stayed off, and no bar had been made.
In that history the attach is sound, and must be granted, since its caller reaches a quorum. The command cannot warn of it, as the disks go back after it has ended. Such a cell forgets its failovers too.

## What is left

This and the next section describe 0.7.0. [A cell now proves its own bars](bars-by-cell.md), which ends these cases.

- **Processes that run on.** The original of a clone does not start again, so it has checked. The command allows for one. Two of them and two silent nodes still give the server a copy, which `MissedBarTest` expects and Spin finds. The fourth option would confine that to two clones in one cell, so it is a known issue, and no assumption.
- **Most of the cluster.** If the silent nodes and the returned disks are a majority, and at least six, they pass for a cluster after a power cut. `MissedBarTest` expects that with 16 of 30. A notice that named its server would end it in the cells that have one, so it is a known issue too.
- By reading, a node that changes disks and checks while the command is still writing to the others is such an original too. The model leaves that out.
- Two simple rules do not end it, by our reasoning. Not counting the nodes that a notice names moves the limit to four clones. Asking the cell's own quorum after a notice leaves out a silent node that gets a new seat.

## Could the nodes tell?

Three known issues remain: the two above, and a token that passes among the originals of clones. A model judged each by reasoning, with nothing built or searched.
An issue is an assumption only if two things hold. The nodes that grant the call must see what they would in a history where they have to grant it. And the command must see what it would in a history where it has to succeed.
**None of the three meets both, so all stay known issues.**

| Issue, as its test has it | What tells it from a good history |
| --- | --- |
| Two originals and two silent nodes give a copy | The silent members have read the bar's notice before they vote. They know that they missed something, and that their check brought nothing new. The notice only fails to say what it was |
| 16 of 30 nodes give a copy | The same notice. Four members of the cell have the bar, and one of them is in the quorum |
| Two originals and two silent nodes pass a token for a call with no cell | The clones ran for a minute before the cut, so the silent nodes could know that the originals are superseded. A word does not name its run, so they cannot use that |

In the first and the third, the command could tell too: it sees two silent nodes, and two that may have twins. But a reboot looks like a clone, so counting them all would make every bar unknown after four reboots.

Each has a narrower case that does meet both. Let the originals or the returned disks alone be a quorum of one cell, and hear nobody else from before the bar. The command reached every name, as after reboots or new disks. The quorum sees only a cut or a restart.
That is the case [above](#what-no-design-avoids), and such a cell forgets failovers too. We have no such proof for "most of the cluster" where a notice or an informed member is in reach.

### A design that would end them

All three take the absence of a row, on enough nodes, for proof. A number would be a proof by presence:

1. One cell numbers all bars, unbars and revocations. A node that holds entries 1 to N on its disk knows that by itself, whoever sent them.
2. The command succeeds once a quorum of each cell and shard has entries 1 to N on the disks that hold its seats. [Revocations do so now](proof-of-no-revocation.md#credentials), for their own entry.
3. A notice holds N, and the cell's state keeps the highest. A swap or a refill writes the highest N of its quorum, and a creation that of its shard's quorum.
4. A member votes for an attach only if it has the state's N, and the highest N of the quorum that promised. A newcomer takes no seat until it has the state's N. Callers can carry the missing entries, signed by any one node.
5. A call with no cell asks a quorum of any shard.

Every quorum then meets one that has the entry, so only a cell's own old disks or clones could defeat a bar. `BarProof` and the check after each start would go, and with them the waits for four nodes or most of the cluster.
It costs a new stored form, which clients of 0.6.0 would drop, so it needs a level at which they are gone. Bars would also depend on one cell, and the list needs compacting. It must be modelled before it is built.

## Costs

Each start takes four more pulls. At first every node pulled from half of the cluster after a founding or a power cut. Now only the roster's first 16 do, and one more each second, as those may be down.
The others pull only from nodes that have checked, and look for them in the first quarter of the nodes before them. These are the requests that the mean node sent in one simulated run each, on an idle network, with gossip's own comparisons included:

| Event | Who pulls from half | Questions | Comparisons | Pages |
| --- | --- | --- | --- | --- |
| 400 nodes lose power | all | 239 | 252 | 359 |
| | the first | 50 | 30 | 68 |
| 400 nodes are founded | all | 239 | 229 | 94 |
| | the first | 52 | 33 | 60 |
| 1,400 nodes are founded | the first | 73 | 37 | 133 |

Those runs added a node with each try. Silent nodes made tries too slow for that. Adding one each second still took 55 s with the first 30 of 90 nodes off, so a node now also leads if fewer than four earlier ones answer in three tries. That meets the 45 s of `FirstBarCheckTest`.
All 400 had checked within 4 s of the power's return, where it took under 2 s before. We have not run 2,800 nodes, where each of the first 16 must send at least 2,800 requests.

A vouch no longer ends a member's doubt about a notice or a new seat. If fewer than six nodes, or no more than half, return from a power cut, each server's first attach needs its caller to carry words. In a cell with a notice or a new seat it waits for more nodes.
The change deleted no code.

## Evidence

`MissedBarTest` has up to 13 unmounted disks beside two silent nodes, and 12 old ones beside three, of 30 nodes. `testing/model/barproof.pml` checks the rule on five nodes, with a planted fault for each part.

On seven real nodes, two were cut off during a bar, and two ran on empty folders. Those got their folders back, and the four then heard only each other, while the caller also reached a fifth.
Before the change, 4 of 4 attaches of the barred server were granted. With it all four were refused, in one run each.
The two machines kept their marks in shared memory, as if the empty folders had been on spare machines. An earlier try on nine nodes, in which the empty runs overwrote the marks and the caller reached six, showed no fault.

## Tests that the change turned

The checks change the simulated network's random draws, and six tests then failed on their own seeds. That kept the fix from landing twice, and we took two of them for its cost. None was.
Each ran on shifted seeds, its own among them. These are the failures of 100, or of 40 for the drill:

| Test | Before (2f06e4c2) | With the check | With its own fix | Cause |
| --- | --- | --- | --- | --- |
| `NoSlackTest`, a far member | 4 | 3 | 0 | The cell's scrub waited for the far member, and its swap waited for the scrub. A cell at risk now passes its scrub |
| `RightOfWayTest`, two refills | 11 | 11 | 0 | Partners learned by gossip that a round was a first one, and short rounds were over by then. The survey now says so |
| `DrillTest` | 3 | 3 of 10 | 0 | Members doubt callers when failovers meet swaps, and after a fixed 2 s they might not meet. The drill now waits for the first swap |
| `WavesTest`, the ration | 9 | 7 | 1 | The ration of 1,111 swaps a second was kept. The test noticed the first swap up to 250 ms late, and so counted for longer. It now starts at that swap |
| `RemovalCostTest`, seven gone | 9 | 13 | 0 | [A node took itself for cut off](bugs/cut-node-counts-no-cells.md) |
| `RaceTest`, the census beside a cut | 15 | 17 | 0 | The same |

`WavesTest` kept its limit of 2,500. With the bug that it guards against put back, it fails on 10 of 10 seeds, with 3,392 swaps or more. The one seed that still fails has 2,560, which is one group too many.
We first guessed that the drill's doubts came from members that had been cut off, and moved 20 failovers to their return. It then failed on 37 of 40 seeds.
