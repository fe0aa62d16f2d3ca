# Crowds of guests, and quick takeovers

Two faults were open. 300 guests that began to write together cost nearly all pairs their secondaries. And a guest stalled for 0.8 to 1.1 s when the primary of 300 volumes was killed, against a limit of 1 s.
All figures are from `bench/supervised.py`, with seven nodes, both servers and the host on 4 cores of a virtual machine whose other cores were busy.

## The collapse

It came again at the first try: all 300 pairs broke. By reading and arithmetic, three things fed it.

- A volume in use was renewed five times a second on its primary. That is 1,500 orders a second, for one thread of Python.
- Pulses waited in line behind those orders' answers. Once they were 500 ms late, every link sent beats of its own, to the same thread.
- When 256 notes waited, the receiving thread stopped, and the kernel dropped pulses with the rest.

Now pulses are sent and answered before every task of the supervisor's thread, other notes are dropped when too many wait, and renewals are spaced by 5 ms for each volume in use, up to 1 s. The three went in together, and were not tried apart. No pair has broken so since.
A thread of its own for pulses would have gone on vouching for a supervisor that hangs.

**The price:** with over 200 busy volumes, a count follows a write by up to 1 s, not 0.2. That widens the window of [a known bug](bugs/image-amid-last-writes.md) by as much.

## The takeover

With 300 guests waiting, `perf` showed where the 18 s of CPU went, in the 4.6 s after the kill.

| what | s | cure |
| --- | --- | --- |
| The optimizing compiler in `connect`, and in the agent | 2.7 and 0.9 | It takes only the ciphers, in both |
| The threads of `connect`, and the agent's for gates, saves and notes | 2.3 and 3.0 | Each guest asked both servers ten times a second. A server now answers the last question as soon as it serves, so hosts ask less and less often |
| QEMU, half of it for the dead server's daemons to exit | 2.0 | None. Real servers do not share cores |
| The seven nodes | 1.8 | |

With ten guests, their volumes still queued behind the promotes and saves of all idle ones. So after a verdict, only the volumes that a host wants promote at once, and the others follow over a second or two.
A primary whose secondary dies must start a new daemon for each volume, and did so for all at once. Its fences now wait their turn too.

| a guest's longest stall, with ten guests | before | fewer questions | and in turn |
| --- | --- | --- | --- |
| The primary of 300 is killed | 0.8 to 1.1 s | 0.53 s | 0.51, 0.48 s |
| The primary of 1,000 | | 1.10 s | 1.62 s, and 2.95 s |
| The secondary of 300 | not run | 2.45 s | 0.64 s |
| The primary of 1,000 falls silent, with 2 s of silence | | 2.33 s | 4.85 s |

The last column's three runs with 1,000 shared their cores with other heavy jobs, at a load of about 300. So they show nothing of the change, and **its gain with 1,000 is not measured.** With 300 it gained nothing for a primary's death. The secondary's 0.64 s has both kinds of turns.

## Idle

| | share of a core | MiB |
| --- | --- | --- |
| A primary of 100, before | 3.6 to 7% | 400 |
| A primary of 100 | 2.9% | 345 |
| A primary of 1,000 | 15.6% | 1,888 |
| A host with 100 | 2.1% | 137 |
| A host with 1,000 | 6.8% | 270 |

The memory fell with the optimizing compiler's work, though that was not measured alone. A daemon has 1.6 MiB of its own. Of the 2.9%, 1.1 is the supervisor's tick, which looks at every volume twenty times a second.

## What is left

- **With all 300 guests writing, each stalls for seconds.** The longest stall fell from 4.6 to 3.6 s, and the median from 3.9 to 2.7. Each volume still costs about 40 ms of CPU, over all processes, and a fifth of that is the compilers: the secondary has never served before. A rehearsal of the gate, and one thread for all gates of a server, are the next steps.
- After silence all volumes promote at once, as a host cannot tell that it should ask.
- The aim of 1% needs a tick that sleeps while all pairs rest, and a driver that is told of changes and not asked.
- No test in CI has hundreds of guests. The benchmark fails if their start breaks a pair.
