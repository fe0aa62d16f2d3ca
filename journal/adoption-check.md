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

## A second check: history, slow promotes and backups

Another model that had written none of this tried the packaged archive, on 4 cores of a busy machine. It scripted the faults and the bad input from the manual alone, and the rest after reading the source. Each case ran once.

The faults were eight of `tidepool conform drivers/qemu.py`, so the ledger was the project's own: either copy killed, wiped or deaf, a primary that reaches only hosts, and an evacuation.
**None of 12,929 acknowledged writes was lost, and no read was stale.** In the seven faults, hosts waited at most 2.7 s. That includes 2.1 s for a killed secondary, where the manual's run had 1.4 s.

| tried, on 7 to 16 node processes | outcome |
| --- | --- |
| `follow` of 5,002 volumes through an agent; a creation, followed at a node | Current in 2.2 s; the creation showed as soon as it was answered |
| 2,003 of 5,004 volumes on one copy | `status` and `list --one-copy` both gave 2,003 |
| `history` after all seven members had been replaced, after a deletion and a new creation, after a restart, and after 500 switchovers | Right, and in 0.8 s for the last. With a node stopped it took 5.3 s, and named that node |
| `actions` by command and token, refused ones, and names with a comma, a quote and a backslash | All were there, with no key or value |
| Promotes by an agent, a node and the command beside six paused nodes; 2,000 at once | `slowest` gave the rounds and the late members. Of the 2,000, the agent counted 1,984 beside the 16 that it logs |
| Backups of 3 and 5,004 volumes (6 MB) through pipes, with a backup's credential | The larger took 2.4 s, and 2.8 s to restore into a new cluster. The metric moved, and stood still after a broken pipe |
| A full disk; streams that were empty, cut short or doubled; five kinds of change with that credential; a revoked one | Each failed with a clear error |
| `testing/kubernetes/check.py` on Kubernetes 1.34 | It passed, and failed with each of four guards taken away |

| finding | cause | cure |
| --- | --- | --- |
| `history --until` left out a promote of that period, with no warning | Only a decided line makes a change, and members learned the decision after the period | A node also gives its first decided line after the period. A margin of time would not do, as a command that exits announces nothing |
| A reversed period, or a year of five digits, looked like a quiet time | Nodes compare times as text | Both are bad input |
| A creation's caller was `?` | Callers came from votes, and nobody votes on a creation | Its line names who installed the cell. A second line would have doubled what a creation writes |
| By reading: a refilled member's line could pass for the creation's exact time | It too learns the first state | A line with no caller reads `by TIME` |
| `follow` took a misspelt server for an empty one | Nothing asked whether it exists | Hints already carry the server's site, so `no_such_server` costs no message. It proves nothing, as the server may be new, so a Java stream stays open |

A large `backup -` waits without limit for a reader that has stalled, which the manual now says. An agent that runs with the cluster file is logged as "a program", and not as its server.

## Three findings that were mended later

**A rack's last nodes.** `drain rack:r2` took the last nodes from a server with 5,000 volumes and gave no warning, since a copy with no node in its rack does not make a cell misplaced.
`drain` and `remove` now name such a rack. They go by the roster's servers, and not by their volumes: that would take a search of every node, and an empty server gets volumes later.

**A seed that the topology lacks.** Every seed signs the list of nodes, so `init` tried 30 times, and knew the silent seed only by its id. It now asks the seeds first, and names one that is unlisted and silent.
Failing after the first try would not do, as the other seeds would by then hold `init` to the short list. Nor may it refuse every unlisted seed, since a founded cluster's file can name a removed node.
On 11 node processes it failed in 2 s, founded the cluster once the seed's line was deleted, and then also accepted the old file.

**Too many volumes with one copy.** 35 s after a restart of all 15 nodes, their metrics added up to 2,135, while the list had 2,004.
A scrape took any count that was under two minutes old. So the first one showed what each node had counted by itself as it started, each at another moment. Which member counts a cell depends on its seats and on who seems to be up.
In simulation, that scrape gave 283 to 300 for 300 just after a restart, and 30 for 20 after ten attaches. A restart alone never gave too many there, so the cause of the 2,135 is inferred, from cells that were still moving after the growth.

A node now waits for a new count unless it was scraped or probed within two minutes. On 11 node processes, the first sum after a restart was then right, in one run. Regular scrapes are still one behind, as waiting would delay each by up to 0.3 s and still not make all nodes count at one moment.
