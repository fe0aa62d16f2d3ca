# The node's store

A grant waits for the syncs of four members, and a sync costs more than a round trip inside a zone. The store must also
run on a simulated disk, or the simulator would say nothing about crashes, and it must tell the node whether its own
disk can be trusted.

## How to sync

`experiments/storage/SyncWays.java` saves 400-byte records for 0.7 s in each way, with one file and thread for each
writer (`java -cp rocksdbjni.jar SyncWays.java FOLDER 1 36`). These are two runs on a 32-core VM with one ext4 virtio
disk, busy with other work at a load average near 20, so small differences are noise. Times are in ms.

| way | 1 writer, p50 | 1 writer, p99 | 36 writers, p50 | 36 writers, p99 |
| --- | --- | --- | --- | --- |
| append, fdatasync | 0.23, 0.27 | 0.73, 1.82 | 1.54, 1.37 | 3.81, 4.25 |
| pre-written, fdatasync inline | 0.16, 0.18 | 0.61, 0.60 | 1.18, 0.91 | 2.61, 2.27 |
| the same, zeros written in one call | 0.18, 0.17 | 0.86, 0.49 | 1.22, 0.78 | 2.53, 2.69 |
| **pre-written, fdatasync on a second thread** | 0.24, 0.24 | 2.64, 1.87 | 1.20, 0.93 | 2.77, 3.71 |
| pre-written, `O_DSYNC` | 0.18, 0.18 | 0.73, 0.96 | 1.32, 0.89 | 2.67, 2.04 |
| pre-written, `O_DIRECT` and `O_DSYNC` | 0.16, 0.17 | 0.46, 0.41 | 1.06, 0.93 | 2.17, 1.89 |
| RocksDB 11.8.1, synced put, 4 MiB write buffer | 0.21, 0.24 | 0.64, 0.66 | 1.62, 1.36 | 3.46, 2.70 |
| `write()` alone, while the file is being synced | 0.006, 0.006 | 0.04, 0.04 | 0.004, 0.003 | 0.04, 0.03 |

- **Pre-writing** takes a quarter to a third off the median. We had expected half.
- **The second thread is not free**: 0.07 ms at the median for a lone writer, and over 1 ms at p99 on this busy machine.
  With 36 writers the median hides it. We pay it, because an inline sync would hold up every read and every unsynced
  promise behind the disk, and a slow disk would make the node look dead.
- **`write()` does not stall behind a sync** here: the worst took 3.1 ms. So the loop writes, and a promise that needs no
  sync needs no second thread either. Devices that need stable pages may behave differently. A frozen file system does, so
  [the writes later left the loop](blocking-and-refusals.md#the-logs-own-write).
- **`O_DIRECT`** had the best p99, and is the next thing to try. It needs whole blocks, and a separate buffered path for
  writes that must not wait for the device. `O_DSYNC` alone gained nothing clear.
- **RocksDB** syncs about as fast as an append. It cannot run on a simulated disk, and the mark needs a log position that
  also proves the history before it.
- A wrong guess: we first wrote zeros page by page, fearing that one large write would get large pages in the cache and
  slow each later sync. The third row shows no such effect, so the loop went.

## One log, and no snapshot files

A checkpoint puts the rows into the same log, among new changes. Each copy is the row's value at that place in the log,
so replay from the start of a finished pass is exact. That leaves one format, one reader and no renames. The price is
that the copies share syncs with callers, so a pass pauses under traffic until the log is three times its rows.
Pre-writing holds back too: a bulk load appends to new files rather than write every byte twice. These two choices are
from reasoning; we did not measure the alternatives, nor a storm during a forced checkpoint.

## Stamps, not sequence numbers

A power cut can take frame 7 and spare frame 8. If the next start writes another frame 7 of the same length, the old 8
follows it, with a good checksum and the right position. So each frame draws a random stamp and names the one before.
The same rule makes recycled files safe, and lets the mark tell a diverged log from a longer one.

## After a failed sync

Linux may mark the pages clean and go on showing them. Frames therefore stay in memory until they are synced, and after
a failure they are written again, byte for byte, to another file. The reader takes whichever copy it finds. That needs
little room, which matters when the failure is a full disk; rewriting all rows would need the most just then. A new
process cannot know whether the last one died in that state, so every start rewrites the unsynced tail as well.

## A crash during start-up

A start that draws a new incarnation must change both the log and the mark. Dying between the two would leave them in
disagreement, and void a good disk. So the mark first names both incarnations. With no mark, or with void data, the mark
is set only after the sync, so a crash cannot earn a better verdict.

## Tables

A row is a slot in two arrays, and its value: 193 to 198 bytes of heap with a 150-byte value. There are 256 parts that
grow separately. In one run of 4 million puts on the busy machine, the slowest took 5 ms and the hundredth slowest
0.3 ms. Each table seeds its hash at random, because a checkpoint writes rows in hash order, and loading them in that
order into a small table with the same hash would fill one end of it.

## What the tests could and could not see

The crash tests kill the store at each disk or mark operation, tear unsynced sectors, fail writes and syncs, and mangle
files. 6,000 seeds found no wrong state. To learn whether that meant anything, we broke the store in four ways:

| deliberate bug | seeds of 150 that failed at first | what we added |
| --- | --- | --- |
| a start trusts the unsynced tail | 121 | |
| the mark does not name both incarnations | 17 | |
| the base moves before the copies are synced | 0 | power cuts on a slow disk: 10 seeds now fail |
| the reader checks positions but not stamps | 0 | a direct test, as random frames rarely have equal lengths |

The first version of the random test never ended. It killed every start within 16 operations, while each killed start
left one more frame for the next to rewrite. Looking into it showed a real flaw: a start that failed on a bad disk left
its new segment behind, so a restart loop would have filled the disk. It now deletes it.

## Figures before 0.4.0

From `experiments/storage/StoreLoad.java`: rows of 150 bytes, 500 to a sync. Java 17 on a 32-core VM with one ext4 virtio
disk, shared with other work (load average 19 to 26). Restarts are in a new JVM, with the files in the page cache.

| case | result |
| --- | --- |
| heap for each row, with its value | 193 to 198 bytes |
| restart with 100,000 rows, each put twice | 0.29 to 0.51 s (3 runs) |
| restart with 4,000,000 rows | 1.7 s (1 run) |
| 36 stores in one process put 400,000 rows twice each | 7.6 s (1 run) |

```sh
mvn -q -pl server -am compile
java -Xmx8g -cp core/target/classes:server/target/classes experiments/storage/StoreLoad.java /var/tmp/load 36 400000 2
```

The same command with 0 passes times a restart.
