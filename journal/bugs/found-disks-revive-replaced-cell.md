# Disks that were found again revived a cell that a recovery had replaced

**Found by** a model that followed the runbooks on real processes.

**How it showed.** The seven nodes of a cell rebooted onto empty folders, and the operator recovered its volume. The nodes were then started on their own disks. The old cell answered again, and made a deposed copy primary in a lower epoch. After `delete --force` it did the same.

**Cause.** Both commands end a cell by asking every node to give up its rows. A node on an empty folder has none, and its word was taken for the disk that was away.

**Fix.** A disk learns that its node has run on another from a witness whose last tick is of another log, or from an incarnation in the roster that it does not know. It saves that, and each of its seats then answers as none until a fresh look-up in the catalog names its cell (`ReturnedSeats`).
A shard's seat goes by the roster, once that has been level with three peers and with a witness that heard the other disk. Otherwise an old shard that came back too could speak for the old cells.
A cell that is not named goes the way of any [leftover](../leftovers.md). `status` now says to look for the disks before it advises a recovery.

At first only the catalog could let a seat in. `DiskShuffleTest` then left a cell with five seats stuck, since the same shuffles had cost its shard the quorum. So if the catalog is silent, two partners that vote in the cell will do.
Both commands end the seats on every running disk before they change the catalog, so such a partner shows that neither has run. It takes two, since one may be on an old disk.

| option | why not |
| --- | --- |
| Ask the catalog after every reboot | Every power cut would make all failovers wait for the catalog |
| Withhold the whole disk until all its cells are judged | The shards that must answer may be on the same disks, and one lost shard would stop every seat |
| Lower the seats' standing | A wiped partner's survey would pass them over, and its refill would count as done |
| Have each recovery list its cells in the roster | The list would only grow, and a returning disk would still have to hear of it first |

The fix only withholds votes, so no rule of counting and no model changed.

**Test.** `FoundDisksTest`, whose three stories of a lost name fail without the fix. The script is `runbooks/found-disks-revive-replaced-cell`. It now moves the folders away, since a node refuses an empty folder while it can see its own.

**Cost.** Such a disk's seats wait for one look-up in each shard, and for as long as that shard is down if fewer than two partners vote. A restart asks again until the unnamed rows are gone.

**What is left.** Disks that hear no node which knows of the other disks see only a power cut. And a disk that returns while the command still runs finds its cell named. Both are [assumptions](../../docs/assumptions.md).
