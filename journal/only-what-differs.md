# Only what differs

After a crash, 1 MiB of changes to a volume of 2 GiB sent all 2 GiB. So did a volume that its guest had trimmed, as trim did nothing.

## After a crash

| option | verdict |
| --- | --- |
| A log of regions that are being written, as DRBD keeps | A sync before the first write to each region. And it trusts that the former copy is what it was, which an old image, a failed write or a bad sector makes untrue |
| Compare, and mend the former copy in place | It would be a mixture meanwhile, and could not go to the trash |
| The guard drops those of the mirror's writes that the receiver has | The receiver must first copy and hash all of its blocks, for any primary, and the table has 256 MiB for a terabyte |
| **Make the new copy beside the former one, from its chunks where their digests fit** | Chosen |

The primary sends the SHA-256 of each 64 KiB. The receiver reads its former chunk, and writes those very bytes only if their digest is the same. It asks for the others. So nothing is assumed of the former copy, not even that it is of this volume.
The primary's bitmap is cleared first, and the existing catch-up then sends what hosts wrote meanwhile. The receiver takes one connection, syncs before its last answer, and has ended before the mirror writes.

All of it is in the driver (`differences.py`), and the supervisor's rule sees an ordinary full copying. The receiver names its port in the export's description, which a primary of 0.8.0 ignores.
`drivers/check compares` plants a receiver that takes every chunk, and `conform` must find the lost write.

**The former server must be chosen.** It came last, as it had just failed, and by its return a copying to another had begun. Waiting for it would leave volumes on one copy for nothing whenever it does not return.
So the primary begins at once, and changes over when the former copy speaks up, if over half and over 256 MiB are left. It does that once for each loss, as that server may be faulty.

## Trim

| option | verdict |
| --- | --- |
| A true discard | It gives up the room that a mirror must never lack |
| The same request as a write of zeros | The guard cuts it into synced megabytes, so `mkfs` on a terabyte would take a million round trips. One request would also outlast a switchover's drain |
| **The gate zeros only the ranges that have data, 4 MiB at a time** | Chosen. A hole costs one `lseek`, and the guest's other requests pass between the pieces |

Zeroed ranges keep their room as unwritten extents, which a copying skips. A hole that a guest has read counts as data while it is cached, which only costs time.

## Result

`outside/crash-sends-only-differences` has a full volume of 512 MiB, and ran on four cores of a busy machine. Times include the agent's start.

| | sent | until two copies |
| --- | --- | --- |
| The secondary crashes, 32 sectors change, and it returns, on a link of 30 Mbit/s | 2.3 MiB | 5.3 and 6.4 s. All blocks would take 143 s |
| The guest trims all but 1 MiB, and the secondary loses its disk | 2.1 MiB | 2.5 s |

The trim took 3.1 and 3.8 s.

`blocks/trim-stress.sh` has a real QEMU write, trim and read through kills, stops and pauses, and kills in mid-comparison. In 19 rounds, no read and neither copy differed from its model.

## What is left

- Both servers still read the whole volume, and the receiver writes it. The two take turns, 16 MiB at a time.
- If hosts write nearly as fast as the catch-up sends, it falls back to a full copying, and the comparison was in vain.
- A move's spare is always filled in full.
- The choice of the former server is kept in memory, so a primary that restarts forgets it.
