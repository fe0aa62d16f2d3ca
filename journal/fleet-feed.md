# One mechanism for the fleet's history and its feed

## The problem

Nobody could see which volumes a failure had touched. `history` took one volume, so a rack's 60,000 would have taken eight hours. A control plane that wanted all changes needed a `follow` for each of 40,000 servers.

| | must |
| --- | --- |
| The list | Show a period's changes by server or rack, with a summary, and say when it may be incomplete. A rack's take under 10 s |
| The feed | Resume from a bookmark after its reader or any node restarts. Show only granted records, never go back for a volume, and tell of a gap. Keep up with a zone's death |
| Both | Add no datagram, sync or file write to a promote |

## Where changes are kept

Only the last was built.

| option | cost | trouble |
| --- | --- | --- |
| Leaders push to a few log cells | A second consensus write for each change, in batches | A leader can die between its grant and its push, so the log has gaps that nobody knows of. The log cells are hot just when their zone has died |
| The catalog keeps each record | No new cells | The same gap. Shards are rewritten whole, and are nearly full |
| Each row gets its node's change number | 8 bytes a replica, and a new stored form | It is exact and durable. But it has no past, so the list needs a second mechanism, and deleted rows tell nothing |
| Compare two lists of all volumes | No new code on nodes | 2 million reads for each look, and no times |
| Read the files that members [already write](history.md) | Nothing new on a promote's path | Our first plan. The files are not synced, so every crash is a loss all the same. The simulator has no files, and each page would cost a thread hop and parsing |
| **A ring of bytes in each member's memory, which the files are written from too** | 2 MiB, and 256 bytes a replica | A clean restart loses it as well. So an upgrade is a gap for a reader that is away, and the list reaches back only to the restart |

The ring replaced a queue of objects. A vote used to leave a note, a record and a name for the collector to copy until the storm ended. It now copies some 60 bytes, of which the name and the old record come straight from the row.

## The feed

**A note is a hint, and the feed shows what a read then finds.** That gives both rules of safety with no memory. Showing decided notes directly would be cheaper. But a slow member notes epoch 3 after another has noted epoch 4, and a reader that has restarted no longer knows that it showed 4.

| rule | why |
| --- | --- |
| It is pages, and no stream | A bookmark of 45 KB cannot go with each item anyway. A page is an ordinary call, so it needed no new rules for slow readers or tokens, and a gateway keeps nothing that matters |
| A hint stays until a read shows its slot as decided | The first vote can be read before the others are cast, and their notes may be lost |
| The bookmark carries up to 512 open hints | Otherwise one volume with no quorum would hold a node's position back for good |
| A vote that stays open for 5 s is settled by a write that changes nothing, and a cell that stays unnamed for 30 s is disowned | Either could take effect at any time. Bars and the clean-up of leftovers already make both writes, so no rule of the protocol is new |
| The reader lists after a gap, and the feed does not | A list inside the feed would stall live changes behind a dead zone's volumes |
| Decided notes are hints too | They cover a cell that has moved since its voters lost their notes |
| The party that serves a reader remembers which slots it has shown | A change has up to 11 notes. The memory is found by the id in the last bookmark, so it is never used for a page that was lost |

**When a change can be missed.** It has four voters, so any three nodes may be silent or have lost notes. A fleet always has more than three dead nodes, so for more the feed asks whether they are any cell's majority. That is the search by which a revocation is confirmed.
If they are not, the feed is current. If they are, it is behind, or has a gap if four of them have lost notes. A cell that has moved since the change is covered by any member of that time which is not among them: it has noted the decision, or its old row makes the search name the volume.

## The list

Each note has the record before its change, which is a decided one. So an attach's vote proves the promote before it, and only a volume's last change needs a read, if no member has learned of it yet.
The reader filters by server, since it needs the later changes too, to say how many volumes still have one copy. The status page asks for a sample by cell id, so its cost does not grow with the storm.

## What failed

- Repair and refills hand a volume's first state to new members, which noted that as a creation. One node's death would have listed 5,000 creations. Only an install is noted now.
- A cell is installed before the catalog names it. A creator that stalled in between, across a reader's first page and its list, made a volume that neither showed. A head start of 30 s only narrowed that, so a shard's members now note their votes for a claim.
- Beside a dead rack, a list that reached back before the nodes' start called all of itself incomplete. It now checks the silent nodes by themselves too.
- The simulator's seed 5037 deleted the only volume, and then restarted all nodes. The search found no cell that needed them, so the feed was current without the deletion. A search cannot see a deleted cell. So it no longer spares nodes that [may have been a whole cell](#limits).
- News waited 2 s for each node that had just died. A step that has news now ends once the other nodes have been quiet for 0.3 s.

## Measured

All processes of each run shared four cores of a machine whose other cores were busy. No run on a fleet was made.

**A rack's death.** `testing/interop/feed.py 100000 60000` has 16 nodes with no warm-up, kills four, and promotes 60,000 volumes through a gateway, in 20 s, while three readers follow. This is one run.

| | seconds |
| --- | --- |
| One change shows, on an idle cluster: the median and the most | 0.05 to 0.09; 0.1 |
| After the last promote, a tenant's reader over HTTP has its 30,000 | 4 |
| The same for an operator's 60,000 | 15 |
| The same for the command, which was killed and restarted at that moment | 34 |
| `history --rack --failovers --json`, with 2 s of waiting for the dead nodes | 8.3 |

The readers that were not restarted got each change once. None had a gap.

**Catching up.** The command went through 200,000 changes on seven nodes in 7.5 s. Once warm it took 35,000 a second, at 21 µs of its own CPU and 55 µs of the nodes' for each.
So a zone's 1.3 million promotes and as many attaches take one reader 40 to 80 s. A gateway has only the quick compiler, and is slower.

**What a promote pays.** `experiments/feed/cost.py` sends 20 waves of 500 promotes through an agent, 0.4 s apart. Nodes give no notes at a wave's crest, and the reads go in the background lane.

| three turns, ms | p50 | p99 |
| --- | --- | --- |
| Alone | 33, 44, 39 | 105, 105, 102 |
| With a reader | 35, 45, 43 | 110, 97, 57 |

The median is 1 to 4 ms higher with a reader, and the p99 shows nothing above the noise. The reader kept up between the waves. Holding it back for a whole storm would cost it 5 s or more, and was not tried.

**Small and large.** `experiments/feed/times.py` ran on seven nodes with 100 volumes, and again just after 2,000,000 had been created there. Figures are medians in ms, for the small cluster and then the large one.

| | HTTP | gRPC | agent | command, through the Java client |
| --- | --- | --- | --- | --- |
| Create with keys | 15; 11 | 14; 16 | | 515; 560 |
| List keys | 3.0; 3.8 | 4.7; 4.2 | 1.9; 1.9 | 291; 268 |
| 100 reads | 19; 16 | 23; 21 | 9; 9 | |
| 100 checks | 18; 15 | | 9; 11 | |
| 100 attaches | 46; 36 | | 22; 20 | |
| The feed's first page | 2.6; 1.9 | 4.1; 4.6 | | |
| A promote, until its page | 11; 61 | | | |
| `history --failovers` | | | | 531; 1,148 |
| `history --prefix`, for a few volumes | | | | 569; 1,730 |

A page waits for the reader's next poll, up to 0.1 s at any size. Only the history grows, since each node goes through all its notes of the period. It reads each new volume, to prove that it got its name, so listing 234,000 creations took 20 s. `--failovers` leaves those out at the nodes.

**In the simulator,** the level `callers` has a reader that rests, loses pages and restarts. Its judge holds each record, and each claim to be current, against what the cells decided. It catches two planted bugs within 30 seeds. A third, in which any answer settles a hint, it did not catch in four minutes, so `FeedTest` stages that.
One seed of `full_size`, with 2,800 nodes, two deaths and a silent rack, showed 10,500 records and no gap.

**From the manual alone,** a model that had written none of this ran a control plane in Python on 12 real nodes. Two tenants made 11,556 changes through a rack's death, pauses of three and six nodes, a wipe, rolling kills and a kill of all nodes.
Every record ended right, with no leak, no step back and no false `current`. It found one flaw: the list's summary counted deleted volumes in its share of the fleet.

## Limits

- A search cannot see a cell that was deleted or has moved away, so seven missed nodes are spared only if they are in one rack that is under half of the cluster. That rests on placement never giving such a rack a whole cell.
  We first spared up to a quarter of the cluster, which missed a deletion whose seven members all restarted. The price of the strict rule is that a fleet with seven dead nodes in several racks is not current until they are removed. A bookmark that can retire a node whose past is covered would end that.
- A reader whose notes were dropped hears of the gap only once it has read all that nodes still have. Checking at once would save it those reads.
- A forced deletion of a cell that no node holds leaves no note.
- A provisioner's credential has no feed, as a step needs the cluster key. Its token has. A bookmark shows a tenant how many notes each node has made.
- The list knows no callers. One volume's history has them, from the files.
