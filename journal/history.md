# What happened, and why it was slow

## The problem

A model tried 0.6.0 as a new user. It promoted two volumes and deleted two, and no log had a line about any of them. With four members paused, a promote took 1.4 s and left only a count in a histogram.

The cure may add no datagram, sync or file write to a promote, and next to nothing to a replica's 245 bytes.

## Where a history can live

Only the last was built. The others' numbers are estimates.

| option | for | against |
| --- | --- | --- |
| In the cell's state | It moves with the cell, and is exact | 16 changes of 20 bytes more than double a replica, and every reply. A takeover's value must be a constant, so it can hold no time. It dies with a deleted cell |
| In a table of the store | It is synced, and needs no new files | Every table is held in the heap, and a new one is a new stored form |
| Callers report their changes | No work for members, and the caller is known | A caller that crashes, lies or runs 0.6.0 leaves a wrong history, and one that timed out does not know |
| One log for the fleet | One place to ask | It is one more thing that a partition takes away, just when there is something to tell |
| **Members append to files, and a command asks all nodes** | Nothing in the heap or the protocol; moves and deletions need no code | Each query reads up to 16 MiB on every node. History ends when all who saw it are wiped or removed |

## Votes and decisions

The first idea was one line when a member learns a new record. But a caller holds a promote's announcement back for 12 to 24 s, and a command that exits never sends it. So that line has the wrong time, and its sender may be any later reader.

A member therefore notes both its vote, with time and caller, and the decided state. `VolumeHistory` makes a change only of a decided line, and dates it by the votes for the same cell, slot and record.
Four votes are not taken for a decision, as they may be of different ballots, or never synced. The command reads the volume twice first, which settles an open slot and tells the members.

A creation that lost the race for its name has installed a cell too. So a creation is shown only if the read found that cell, or a request has changed it or tried to.

On the promote's path, `ChangeNotes` only queued an object, and [now copies a few bytes](fleet-feed.md#where-changes-are-kept). Once a second, and after a storm unless 8,192 notes wait, `Logbook` hands them to a thread that makes the text and writes it.
Each line has a checksum, since a torn `s123` would read as the server `s1`.

## Actions

Most operators' commands reach a node as roster entries or plain rounds, which name neither the command nor the user, and `token` changes nothing there. So the command tells the seeds itself, from one hook that covers new commands too.
That is a record and no defence: whoever has the cluster file can skip it. A command must work in an outage, so it waits at most 1 s at each end.

## Slow promotes

Only the caller sees all rounds. A promote's `Trail` points at its calls, which already hold the members, and is turned into text only for the worst 16 of 5 s.
`WaitReporter`'s message was not extended, since a node of 0.6.0 would refuse it whole and lose the histogram. A client that closes waits up to 1 s for this report, if it has one.

## The cost, and a wrong guess

Seven nodes and an agent on three cores of a busy machine took 8,000 promotes in batches of 100. The median batch took 12.4 to 15.9 ms without the logs and 10.7 to 16.3 ms with them.
The writing thread used 47 µs for each volume's creation and promote, over all nodes.

But in five of seven runs one batch took 0.5 to 1.5 s, and in none without the logs. The first guess was that naming each note's caller held up the loop. Naming each caller once changed nothing.
The nodes' own logs had the cause: a write in any subfolder of the data folder made `FolderNews` throw, so a sync failed, and the node refused work as if its disk had. Those figures are from before that was fixed.

## In a wave

`bench/run --systems tidepool --cases waves --runs 1 -- --seed 9601` has 2,000,000 volumes on 36 nodes. The two builds took turns on 32 AMD EPYC cores, and the verifier found no problem in any run.

| three runs each, in order | without the logs (97e94b8d) | with them (b4711366) |
| --- | --- | --- |
| promotes' p50, ms | 25.5, 26.5, 36.9 | 34.6, 38.8, 25.2 |
| promotes' p99, ms | 230, 243, 247 | 242, 307, 231 |
| attaches' p99, ms | 57, 57, 68 | 79, 117, 60 |
| seconds to create the volumes | 30.8, 27.4, 24.6 | 31.7, 32.1, 30.6 |
| the whole run's CPU, s | 1,508, 1,373, 1,298 | 1,476, 1,465, 1,441 |
| the cores' wait for the host, s | 83, 37, 65 | 17, 87, 15 |

The promotes' median p99 did not move. Three runs of one seed cannot rule out a cost of a tenth, and the two good runs with the logs had the calmest host. The attaches were slower in two pairs of three.

Creating was slower in every pair, and its median by 16%. We take the writing thread for the cause, since seven members write a line for each creation and only a storm holds them back. It was not profiled.

Nothing was changed then.

## Limits

- Members cannot tell who made a value from who finished it. If every member that heard the first is silent, only the second is shown.
- A rollout's canary cells appear under the name `tidepool-canary`.
- A storage server can invent slow promotes, under its own name.
- There is no HTTP, gRPC or Java call for any of the three.
