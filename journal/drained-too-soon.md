# Drained too soon

## The problem

The [independent check](independent-check.md) followed the runbook for a whole zone: `drain`, `remove`, `down`. With no fault at all,
new clients could not find 144 of 10,000 volumes (24 nodes, 4,096 shards). Their seats were all there, but the catalog named only
removed nodes. 0.2.0 hid 14, so the race was old, and [the longer gathering](many-drivers.md#the-catalog-was-written-once-for-each-move) had widened it.

- Only a swap's driver told the catalog, from memory. A driver is a member of the old cell, so in a zone's drain it often leaves too.
- `drain` and `remove` looked at seats alone.
- A shard that moves drops the moves that it has gathered. The driver hands them over again, but only if it still runs.

We had known of the race, and had answered it with a sentence in the catalog's page.

## Options

Those without a number were rejected on paper.

| Option | Trouble |
| --- | --- |
| `drain` sleeps for a minute | Too short whenever the catalog is slow or down |
| Write a drain's moves at once | One shard write for each move again, and still a race |
| A moving shard hands on what it has gathered | Its member can die too, so publishers must ask again anyway |
| Every member publishes | Seven times the messages |
| A new field or request for the unwritten moves | 0.2.0 cannot read the field or answer the request, and its CLI would not wait |
| **A draining node counts its unwritten moves as seats** | Its count in `status` is too high for a while |
| **And a newcomer publishes too, if fewer than 4 usable members stay** | Twice the messages for such moves. The shard merges them, so there is no further write |

The first former member in line also publishes such a move when it learns of it. Mostly it is the driver, and this adds nothing.
But a driver whose commit timed out does not know that it moved the cell. Replacing up to three dead nodes costs what it did.

A publisher's pauses no longer double, since a drain now waits for them, and it starts again where it used to give up after 120 s.

## Result

The same steps on real processes, on 4 or 6 cores. A new client then read every volume, 20 to 25 s after the nodes were stopped.

| Run | `drain` took | Volumes not found |
| --- | --- | --- |
| The runbook, three times | 40, 39, 39 s | 0, 0, 0 |
| With the CLI of 0.2.0 | 46 s | 0 |
| `drain --no-wait`, and the nodes stopped just after they counted 4,065 seats or unwritten moves | | 0 |

`RetiringTest` has both cases, and all six of its runs failed before. Half a zone's drain in `RepairFigures` (144 nodes, seeds 11 to 13)
took 28.0, 27.5 and 27.3 s, and now takes 27.5, 28.5 and 29.8 s. Its p90 wait for a core was 14 to 23 ms, and is 13 to 15.
At full size, on 250 machines, the drain of half a zone ended and a million stale reads were answered beside it. The new messages were not counted there.

## A restart in mid-drain

The independent check then restarted every node during a drain. A second `drain` said "drained", and 1,167 of 10,000 volumes were hidden, since the unwritten
moves were only in memory. Writing them to disk would add a stored format for what the forwarding pointers already say. So a draining node
announces each pointer once more (`Departure`). Reading that code showed a second gap: for a moment after a start, a node had counted no
seats yet, and so also looked drained. It now counts one until it knows. The new case of `RetiringTest` failed on all three seeds before.

## Limits

[The hand-over](handover.md) has since replaced this count, and ended these limits.

- If the former members die and the newcomer restarts before the write, only the scrub mends it.
- `status` calls such a cell lost, and `recover` rightly leaves it alone.
