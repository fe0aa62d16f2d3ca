# A check of the supervisor without its lease

A model that had written none of [that change](pulses.md) read it, and then tried to lose a block, to read a stale one and to hang a guest.

## What the lease protected

| case | what protects it now |
| --- | --- |
| A deposed primary that is paused or cut off | A read waits for an echo of a later beat, and a write for the mirror's disk. A mirror fences before it serves. The model's `live` is that rule |
| An only copy | It never had a lease. Nobody can promote beside it, and its reads wait before its mirror may call itself whole |
| A primary of 0.8.0 beside a new secondary | Its gate holds reads for the same word |

The undoing of an attach is the model's `BY_HAND` twice. The model has no pulses or verdicts, and needs none, as it lets anybody promote at any time.

## The tests that changed with it

| test | verdict |
| --- | --- |
| Two of `GateTest`, one of `GatesTest`, and the models' cases of leases and sleeps | They tested the lease. The promise, no stale read, is still in `GateTest`, `GatesTest` and both models |
| `endless-lease` | It asked for a pass with no lease, which every run of `conform` now is |
| `Story` and `CopyTest` | As strict. A stale server's read used to be excused once its lease was over, and now must go unanswered |
| `stalled-disk-outlasts-lease`, with its further write | Sound. It fails on a gate that waits for no word |
| `resumed-primary-reads-stale`, with its further write | The write is harmless, but **the script passed on that gate**. It threw away an answer that came before the pause. Now it fails there |

## What it found

**A confirmed write was overwritten.** A restarted `connect` fails the first writes of a guest that may have been replaced, and forgot that guest after 30 s.
If the host reached no storage server for that long, the guest was back in time, but waited in its handshake, and its old write then landed over a later guest's.
The 30 s now begin again whenever a guest waits or is turned away. `outside/late-write-outwaits-restart` failed before that, and passes.

**A mere look fails a held write.** A new primary knows that a later guest was served, but not whether that wrote at the one before. So it assumes so, even of a guest that it was itself the first to serve.
That [has been cured](held-connections.md#a-look-at-the-next-primary), and `outside/look-fails-held-write` passes.
It also failed `host-sleeps-after-server-returns`, whose probe read with a writer's credential. That probe now only opens the volume, and the script's limit is unchanged.

From reading alone: a guest that is broken for a later one connects again as the latest. If its host is cut off in just those milliseconds, the write that it repeats lands whenever the cut ends.

## On real processes

`blocks/deposed-stress.sh` has a writer and a reader on two hosts, and keeps the reader with the old primary. It caught the gate that waits for no word in its first round.
Its faults are an operator's promote, pauses, false refusals, one-sided cuts, and kills of agents and of `connect`, also in a move's hand-over and after a rest.

| times of silence | rounds | writes | wrong reads, errors or hangs |
| --- | --- | --- | --- |
| 1 s | 23 | 2,397 | None |
| 60 s | 24 | 2,450 | None |
| 1, 60 and 2 s | 22 | 1,867 | None |
| 1 s, beside two agents of 0.8.0, with no moves or rests | 14 | 1,123 | None |

Only the first run still had `Words`. Several scripts shared 4 cores, so no time here means anything.

The 101 scripts of supervised volumes that CI does not run were each run on 05775dd6, with the fix and without `Words`. CI passed the other gray ones.
All passed but `host-sleeps-after-server-returns`, above, and `rotation-keeps-the-pair`, whose set-up lacked `--prefix`. Both pass as mended. Only their exit codes were read, so one may have missed its window.

## What was not checked

- `blocks/stress.sh` ran out of time on the full cores, after six rounds with no wrong byte. `pairs/stress.sh` was not run.
- Nothing here ran with the binding of hosts' blocks to a prefix, which came later.
- The [collapse under 300 starting guests](pulses.md#what-is-left) was not reproduced. By reading, it can feed itself: after two late pulses every link has beats of its own again, on the thread that is already behind.
