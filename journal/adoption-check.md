# A newcomer's check of the supervisor, evacuation and follow

A model that had not written this code ran it as a storage engineer would. It set everything up, and scripted the first two rows and the checks of `follow`, from the manual alone.
It chose the hanging and slow receivers after reading the source.

There were eight nodes, and four servers in network namespaces with QEMU 7.2, all on 2 cores of a very busy machine. Four volumes of 64 MiB each had a writer and a reader with a ledger.
**None of 122,565 acknowledged writes was lost, and none of 270,847 reads was stale.** Each case ran once.

| tried | outcome |
| --- | --- |
| A primary killed, paused, wiped, and cut off in either direction | Hosts waited at most 2.9 s |
| 15 faults within a second of a move's start: kills, pauses, wipes and one-sided cuts of the primary, the old and the new server, a SIGTERM, and a cut from Tidepool. An `evacuate` that still ran was then killed, and each was repeated | All ended with two copies elsewhere. Hosts waited at most 6.4 s |
| An `attach` by hand; a deletion in an evacuation; a name with `/../`, a comma and a space | As the manual says |
| `follow` by agent, node and command, through some 2,400 random steps with deletions and re-creations, three node kills and a drain. A reader was stopped for nearly 3 minutes, and an agent and a command for 85 s | Each stream ended with the true volumes and epochs, and none went back. The stopped reader's buffers never filled |
| Eleven kinds of change by a reader's agent and token, and malformed `follow` calls | All refused |

## What failed

| finding | cause | cure |
| --- | --- | --- |
| A spare hung, and the **primary's** QEMU aborted in `malloc`. The volume fell to one copy | The fill ended by itself under a host's write. We infer that the write then used freed memory | A failed fill only pauses. The driver closes the export, ends the job and exports again. With the driver alone, 4 of 20 such failures killed the daemon before, and 0 of 40 after |
| On a slow link no copying ever ended, and hosts stood still for 5 s at each try. With the driver alone, a volume with one copy fared the same at 2 MB/s | QEMU keeps 16 MiB in flight, and showed no progress within the driver's 5 s | 2 MiB in flight. An evacuation over 32 Mbit/s then ended with two copies throughout, though writes often waited 1 s, and up to 3.5 s |
| A spare that hung in the drain failed the whole order (found by reading, then shown with the driver alone) | The drain waited for it | It is cut off after half the order's time |
| `status` said "All is well" with 36 volumes on one copy, and later gave 28 for 38 | Nodes gave their last count after 0.3 s. The default catalog alone gives a small cluster's nodes 14,000 seats | A node says that it is still counting, and `status` waits 2 s more for it. A longer wait for all vitals would have made nodes look silent |
| `evacuate` returned at once for a server that was being filled. By reading: it never looked again at a server that it had found empty | It goes by records | A move to an evacuated server is given up, and the command ends only after a round in which all were empty |

| in flight | three copyings of 256 MiB over loopback, in turn |
| --- | --- |
| 16 MiB | 2.3 to 2.6 s |
| 4 MiB | 3.1 to 3.2 s |
| **2 MiB** | 3.4 to 3.5 s |

So a fast copying takes some 40% longer. We took that over volumes that never get a copy. A link with a long round trip was not measured.
A fill in the background would spare hosts the wait for a slow spare, but might never catch up with a busy one. It was not built.

A copying for a volume with one copy is not given up when its receiver is evacuated, since that would prolong the time on one copy. So `evacuate` can still return too early.

## Where the manual misled

- It said that the pair carries on if the new server fails, with no word of the 5 s that writes wait if it hangs.
- It offered `remove-server` in place of `uncordon`, but a server that is added again is still cordoned.
- It did not say when an evacuated rack is safe to switch off, or that one server with no supervisor makes `cordon rack:NAME` fail.
- It did not say that `follow` takes a misspelt server for an empty one, or that `--json` prints kinds in capitals.
