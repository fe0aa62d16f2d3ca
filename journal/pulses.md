# Pulses, verdicts, and no lease

In 0.8.0 each volume had its own beats, counts and renewals, and three processes on its primary. A model that tried it as a user found an idle primary of 100 volumes at over half a core and 790 MiB.
A guest stalled for 6.7 s when the primary of 300 was killed: 1.9 s to notice, and the rest to promote and to start a daemon for each volume.

## The lease has gone

A mirror promised not to serve for 2 s after a beat, and the gate let nothing through without that. But 0.8.0 also holds each read for the mirror's word, and a write needs the mirror anyway. So the lease protected nothing, and was the only reason to wait.

We took it out of `supervisor.pml` and `gate.pml` first. No clock is left in either, so every time of silence and every false verdict is covered. The largest search shrank from 6.3 to 1.6 million states.
The planted faults `TRUSTS_A_PULSE` and `WORD_WITHOUT_LINK` show what the rule now rests on. A primary of 0.8.0 still keeps its lease, and its reads wait for the word too, so a new secondary may break the promise.
`CopyTest` now sends a read to any server whose blocks are stale, and fails if it is answered.

## One heartbeat

| option | verdict |
| --- | --- |
| A bare "I live" for each peer | A link that one end has lost, as after a driver's failure, needs a message of its own that may be lost |
| A digest of all links | One link that differs sends all of them back to their own beats, just when hundreds are being made |
| **A list of marks, and the list of those that the mirror still has** | Chosen. A link costs 11 bytes and a look-up, and the rule is unchanged |

A link has no beats of its own only while its mark comes back. So a peer of 0.8.0, which ignores pulses, needs no special case.

Beats were not all of the cost. A pair that no host has used for 8 s *rests*: its drivers are asked every 10 s, its counts are repeated each minute, and its rule runs once a second. Any request ends that.

## The verdict

| how to know that a process is gone | verdict |
| --- | --- |
| A TCP connection to each peer | At once, but a further port, with a handshake and a state |
| The mirror's own connection ends | Only the driver sees it, and each driver would have to report it |
| **The machine refuses a datagram** | Chosen. Linux tells a connected UDP socket |

A secondary probes when a pulse is 100 ms late, and at once when a host asks it for the volume, as a guest's connection breaks first. A refusal can be forged, so the peer has 25 ms to answer a further probe.
All the peer's volumes then promote in the same turn.

## Who goes first

With the verdict and the driver below, all 300 promotes were granted 0.6 s after the kill, but guests waited 1.4 to 2.0 s. Each volume still costs the driver about 1.5 ms and the disk several syncs, and ten guests queued among 290 idle volumes.
So the volumes share one proof of room, and the fence of one that no host has asked for waits its turn (`Takeovers`). The two together gave 0.8 to 1.1 s, and were not timed apart. That helps only while most guests are idle.

## The driver

- **A receiver's daemon outlives its fence,** and serves. A connection that had shown the old key could open the new export, as both have the volume's name. So the daemon is kept only if `/proc` shows that it has no socket but its own.
- **The guard speaks TLS itself,** through QEMU's GnuTLS, and one for each core carries all mirrors. That ends two of three processes. Its suite is the gates', with no forward secrecy: DHE-PSK failed QEMU's handshake, and TLS 1.3 may change keys under two threads.
- **A synced mirror's job is paused.** Writes mirror themselves, and the job only woke ten times a second.

## Reads

The mirror's word went from the gate's thread through both supervisors' threads and back, with a step of the rule at each end. `Words` asked from the gate's thread, and the threads that receive datagrams answered.
A mirror gave that word from its first echo of a link until it ordered a fence, which is the model's `live`. A question with no answer in 20 ms went the old way.
It gained nothing, as the figures below show, and was a second way to vouch for a read that no simulation ran. So it is only a patch now, `experiments/host/words-past-the-supervisors-threads.patch`.

## Result

`bench/supervised.py` ran seven nodes, both servers and the host on 4 cores of a virtual machine whose load was 40 to 80 on 32. All volumes had the same two servers, and ten had a guest that wrote ten times a second. No write was lost. Each figure is one run, and the releases did not run in turns.

| | 0.8.0 | now |
| --- | --- | --- |
| A guest's longest stall, as the primary of 100 is killed | 4.1 s | 0.62 s, in the first build |
| The same with 300 | 6.7 s, in an earlier trial with other guests | 1.11 s, and 0.82 s at a second death |
| The primary of 300 falls silent | not run | 2.43 s |
| An idle primary of 100 | 63% of a core, 904 MiB, 307 processes | 3.6% and 402 MiB; 7.0% and 398 MiB beside other work; 111 processes |
| An idle secondary of 100 | 35%, 288 MiB | 3.2 to 4.0%, 304 to 308 MiB |
| A host | 958 MiB for 10 volumes | 143 to 153 MiB for 100 |

The runs with 300 let 8 idle volumes through in a tick, and the product lets 4. The second idle run had `MALLOC_ARENA_MAX=2`, which saved next to nothing.

The first build had pulses, rest and the shared guard, and its primary still took 13.3% of a core, 7.3 of it outside Java. Pausing the mirrors' jobs brought that part to 1.0.

**Reads missed the goal of 0.4,** which they [now meet](quick-reads.md). They were at 0.16 of a plain daemon's rate before `Words`, and at 0.16 with it, so the hops between threads were not the cost, as we had guessed. A mirror spent about 0.3 ms of CPU on each word.
Keeping the cipher, and letting the optimizing compiler have all of the agent, gave 0.23 in two runs. Only the first of those ships, and was not timed alone, and the second's memory was not measured.
An only copy, which waits for no word, reached 0.36 in that build. So the rest is in the path of the blocks: four more threads, and TLS on two legs. The next step is a gate that reaches its driver by a Unix socket with no TLS, and a word that needs no JSON and no new key.

## What is left

- A pulse is shared only by volumes with the same two servers. A server whose 100 volumes have 100 peers still sends 500 a second, and that was not measured.
- In the one try with all 300 guests writing, the two servers dropped each other for most volumes as the guests began. That [has been cured](quick-takeovers.md).
- A driver that dies under a living agent costs the time of silence.
