# Watching a volume

## The problem

A host or a deposed primary should learn of a new epoch within 100 ms, with no polling and no cost to the grant. Only the promoting client knows at once that the
slot is decided. The members hear 12 to 24 s later, so that announcements stay out of a storm, and until then each has only its vote.

## Options

| Option | Trouble |
| --- | --- |
| Members tell watchers when they learn the decision | 12 to 24 s late |
| Announce at once if there is a watcher | It needs new clients, and is lost if the promoter dies |
| Members nudge, and the watcher reads | 21 messages for each watcher, and a reader helps open slots, so it can get in the writer's way |
| **Members send their votes, and the watcher counts them** | Chosen. 7 messages, and the watcher sends nothing |

Only the last was built. The watcher is a learner of Paxos: 4 synced votes of one round, from seats that are not suspect, are a decision. Each notice carries the record that
the vote leads to. Everything else is a bare nudge, settled by a read: a suspect seat, a move (until [follow](follow.md#what-failed)), a deletion, or votes that make no majority in 250 ms. Subscriptions are leases of a minute, in
memory, and a renewal is answered with whatever the watcher lacks. So lost notices and restarts cost time and nothing else. With no watcher on a node, a vote pays one read of a field. With any,
it pays a look-up in a hash table.

HTTP and gRPC wait in an ordinary request that names the last epoch seen. A stream would save a request for each change, but would need its own rules for eviction, for slow
readers and for resuming at another node, and the epoch gives all that.

## Measured

By `experiments/inventory`, on the cluster of [listing.md](listing.md): 60,000 promotes in 10 s by 600 clients, with a watcher on each volume in every other storm, from 600 more
clients. No rack was dead. Other work kept the machine at a load of 50 to 110, and the nodes had no warm-up. Storms are in order, and times are in ms.

| Version | Watched | Grant: p50, p99 | Watcher, after the grant: p50, p99, most |
| --- | --- | --- | --- |
| first | no | 26, 948 | |
| | yes | 3,834, 5,144 | -15, 20, 80 |
| | no | 5.4, 34 | |
| | yes | 8.2, 82 | 2.9, 11, 46 |
| | no | 4.2, 15 | |
| **second** | no | 36, 413 | |
| | yes | 58, 495 | 5.3, 33, 95 |
| | no | 7.8, 234 | |
| | yes | 7.1, 52 | 13, 28, 38 |
| | no | 6.5, 839 | |
| | yes | 17, 362 | 10, 31, 56 |

All 60,000 watchers heard the granted record in each storm, within 100 ms of the promoter. A negative time means that they heard first.

The first version sent notices 10 ms after a vote, read after 50 ms without a majority, and sent the decision again when it was announced. Both its watched storms were slower than their
neighbours, and one fell seconds behind. We did not find out whether that was the machine, but the design could feed it: slow syncs make watchers read, and reads make syncs slower. The second version waits 30 ms, sends nothing while
a promote is queued, reads after 250 ms, and leaves out the repeat. The four changes were measured only together.

With it the slowest 1% is no worse for watchers, but the noise is far larger than any effect, and the median was higher in two pairs of three. Notices do take CPU from the nodes, so **that
watchers never slow a grant is not shown.** It needs a quiet machine.
