# Names that are deleted and created again

0.3.0 gave two wrong answers here. After a deleter died, `read` said "no such volume" while `create` said "exists", until
repair buried the cell 10 minutes later. And an old copy's promote was granted by the name's next volume. No check of ours
could see either: histories had no word for create or delete, and the simulator looked only at the states that they left.

## One moment for a deletion

A deletion has two steps: the cell decides it, and the catalog frees the name. Readers went by the first, and creators by
the second. Either can be the moment, if everyone goes by it.

| Option | Cost |
| --- | --- |
| Members bury a deleted cell at once | A shorter window, and still a wrong answer |
| The cell's step: a creator reads the cell before it says "exists" | Running a file of 2,000,000 volumes again takes as many cell reads, where it takes 4,096 shard reads. "Exists" needs the cell's quorum |
| **The catalog's step: whoever meets a deleted cell that is still named buries it first** | One shard write, only for a request that meets a half-done deletion |

The first two were rejected on paper. A request to a live cell runs the same code as before, so a failover gains no
look-up and no round. `explain` had the same fault, and now buries too.

## One epoch is skipped

A promote from epoch `e` is granted again if the record is `(e + 1, that server, no secondary)`. A new volume with no
secondary began in exactly that record.

| Option | Trouble |
| --- | --- |
| The cell keeps its first epoch | Drivers compute states, and 0.3.0 clients could neither read the new form nor apply the rule |
| The tombstone holds the last epoch plus one | It would cover 0.3.0's creators, but not the tombstones that are stored already |
| Skip only for a volume with no secondary | Rival creators would start in different epochs, and a rebuilt shard prefers the higher one, which may be the loser |
| **Every reused name starts two above** | A documented number changes |

`restore` and `recover` start at the time in microseconds, far above any old epoch, and an old route leads to "deleted"
and then to the catalog. Neither needed a change. We did find one sibling: a claim that a full shard refused was reported
as failed, though a copy at another member could still find room. If it was sent twice, it is now unknown.

"Exists" and "no such volume" left no receipt, so they did not bind the other tries of a key. [keyed-refusals.md](keyed-refusals.md) has the fix.

## Checking it

These answers show no epoch, so the verifier's [split by epoch and key](verifier.md) does not apply. A name with a create or a
delete gets one search over its whole state. The search places an answer that changes nothing as soon as it fits, drops a
state whose epoch is above one still to be shown, and skips a position that it reached before with fewer unknown writes spent.
It agrees with brute force on 20,000 random small histories, a fifth or more of them broken.

We first tried unknown writes breadth first. On six random histories of 2,000 operations, a tenth of them unknown, with a
fifth of the default budget:

| Order | Right histories that pass | With one wrong value: refuted, undecided |
| --- | --- | --- |
| Fewest unknown writes first | 1 of 6 | 3, 3 |
| **Furthest first** | 6 of 6 | 1, 5 |

With a twentieth unknown, both decided all twelve. Undecided fails too, so we chose the order that passes right histories.

Then we put both faults back. Real processes ran once each, on an overloaded shared machine.

| Check | With the faults | Without |
| --- | --- | --- |
| fleet simulator | caught at seeds 6 and 3, one fault at a time | 1,000 seeds clean |
| `reused-names --volumes 2000`, 12 nodes | 12 of 40 names refuted, 4 of them for the stale promote | 8,653 operations pass |
| `interop/faults 40`: HTTP, gRPC and Java, 9 nodes | 1 of 2 names refuted | 7,655 and 7,438 operations pass |
| `chaos-names --volumes 2000 --duration-ms 40000` | not run | 25,671 operations pass |

Two first guesses were poor. The simulator deleted at random moments, mostly names with no volume, and needed 262 seeds; now
a deletion also follows a creation. And the workload sent everything from 12 servers, whose clients braked, so that 4,920
operations of `chaos-names` failed and showed nothing. From 100 servers, 38 did.

Creation is slow under loss: with a fifth of the packets lost, half of the creates took over a second. We did not look into it.
