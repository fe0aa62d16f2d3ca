# Quick reads

Reads of 4 KiB, one at a time, ran at 0.16 to 0.23 of a plain `qemu-storage-daemon`'s rate. The goal was 0.4, with no stale read.

## Where the time went

On this virtual machine a plain read takes 160 µs, and wakes four threads: the guest, the daemon, a worker of its pool, and the daemon again. `perf` put over a quarter of our CPU in the kernel's waking and switching alone. So we counted wakings, at about 35 µs each.

| path | wakings on it | µs a read | ÷ plain |
| --- | --- | --- | --- |
| A pair, before | 12 or so: the word passed both supervisors' threads, with JSON and a new key each way | 900 | 0.20 |
| An only copy, before | 8 | 445 | 0.37 |
| An only copy, read from the cache by the gate | 4 | 245 | 0.59 |
| A pair, with that and the word taken by the gate's thread | 6 | 470 to 620 | 0.34, 0.35 |
| **The same, with the file read while the word is on its way, and the HMAC's key kept** | 6, but the gate often need not sleep | 290 to 360 | 0.42 to 0.50, in six runs |
| The same, with the blocks from the driver | 8, beside the word's 2 | 630 to 690 | 0.24, 0.25 |

Each row is from `bench/supervised.py`, with three runs of 5,000 reads in turns with the plain daemon. The machine's load was 50 to 100, on other cores, and the plain rate itself varied from 4,500 to 7,300 a second.

## Options

| option | verdict |
| --- | --- |
| A Unix socket with no TLS between gate and driver | Not built. It removes no waking, and an only copy was below the goal even with no word. It also needs a place for sockets that works on a full disk |
| [Words past the supervisors' threads](pulses.md#reads), as sealed notes | Built earlier, with no gain: it kept the JSON, the keys and one more thread |
| An empty request to the mirror's NBD port as the word | It proves the same, but a driver need not receive by NBD |
| The gate reads every block from the file | A hung or failing disk would hold its thread, and the driver would not learn of errors |
| **The gate reads what the page cache has** | Chosen. `preadv2` with `RWF_NOWAIT` never waits and never meets a bad sector. All else goes to the driver as before |

Only a *lone* read goes this way: the connection has no other request open or waiting. Deep queues share one word by beats, as before, and would be slower if one thread waited for each.

## Why no read is stale

The rule is that of `gate.pml`: a read waits for the answer to a call that began after it came. A question of `Words` is such a call. It has 128 random bits, and the answer is their HMAC under the link's key, so no earlier word fits (`AN_EARLIER_WORD_COUNTS`).
The mirror answers from its order to receive under that key until its next order, which is just when a write would be acknowledged. That follows from the driver's orders alone, so `Copy` did not change.
With no answer in 20 ms, the call is made by a beat, and so are all calls for a second. That is also how a peer of 0.8.0 is served.

The cache is what QEMU would read, unless a driver uses `O_DIRECT`. So a driver must say `cached`. The same descriptor must show the image's mark after the read, which a replaced or truncated file lacks.

## What is left

- **A read that the cache lacks still misses the goal.** The last row stands for it, with `cached` turned off and no wait for a disk on either side. Letting the gate wait for the disk would cure that, but the guest's next requests would wait too.
- The optimizing compiler, on the classes of this path alone, gave 0.46 to 0.52 against 0.42 to 0.50, in turns. It is left off, as its cost in a takeover was not measured. Keeping it off in `connect` costs 7 to 12% of small reads, and nothing of large ones.
- The aim of 0.7 is out of reach with a relay, a gate and a mirror in the path: 6 wakings against 4. The gate's thread still takes 120 to 180 µs of CPU, some 70% of it in the kernel.
- A question and its answer do not change ports together with the beats. A path that drops only them costs one slow read a second.
