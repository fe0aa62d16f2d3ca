# The journal

Each page records one decision: the problem, the options with their numbers, and what failed. A page describes the code as it was
when the page was written, under the class names of that time. The [manual](../README.md#documentation) describes it as it is.
Start with [consensus](consensus.md), [fast-path](fast-path.md) and [five-until-renewed](five-until-renewed.md).

## The protocol

| page | decision | status |
| --- | --- | --- |
| [consensus](consensus.md) | A cell has no leader and no log, and whoever asks drives it | Current. Its rule for rebooted seats is refined by [five-until-renewed](five-until-renewed.md) |
| [fast-path](fast-path.md) | Either copy's promote takes one sync | Current |
| [fewer-rounds](fewer-rounds.md) | An attach takes one round, a promote fetches no keys, and writers take turns | Current |
| [full-machine](full-machine.md) | Votes pass queued promotes, and behind queues only four are asked for them | Current |
| [client-path](client-path.md) | A client touches fewer objects for a promote, and repeats it later | Current, but the generator's settings and asking all seven to vote are replaced by [full-machine](full-machine.md) |
| [who-drives](who-drives.md) | The client drives a round, and not a member | Current |
| [reused-names](reused-names.md) | A deletion takes effect in the catalog, and a reused name skips an epoch | Current |
| [keyed-refusals](keyed-refusals.md) | A refusal binds every try of a request key | Current |
| [clocks](clocks.md) | Keys and tokens are judged by the median of the nodes' clocks | Current |
| [memory-snapshots](memory-snapshots.md) | Ids, ballots and nonces come from the kernel at each use | Current |
| [protocol-level](protocol-level.md) | New messages and stored forms go on for the whole cluster at once | Current |

## A node

| page | decision | status |
| --- | --- | --- |
| [storage](storage.md) | All cells share one log, and a mark in shared memory tells an old disk | Current. After a reboot, [five-until-renewed](five-until-renewed.md) takes over |
| [what-a-mark-proves](what-a-mark-proves.md) | A mark voids only a log that ends before it in its own run | Current |
| [reboots](reboots.md) | Witnesses prove a rebooted disk, so that its seats need no renewal | Witnesses still find old disks. The rule is replaced by [five-until-renewed](five-until-renewed.md) |
| [five-until-renewed](five-until-renewed.md) | A rebooted seat counts only in a quorum of five until it is renewed | Current |
| [returning-zone](returning-zone.md) | A late node is waited for, and a cell is renewed once its members are back | Current |
| [restores-from-files](restores-from-files.md) | A folder's notes, its segments' stamps and the synced position show a restore from files | Current |
| [transport](transport.md) | Messages are sealed datagrams on plain NIO | The datagrams stay. Their size, nonces, cipher and sockets are changed by [node-path](node-path.md), [memory-snapshots](memory-snapshots.md) and [cheap-transport](cheap-transport.md) |
| [datagrams-or-tls](datagrams-or-tls.md) | Datagrams stay, after a trial of TCP with TLS | Current |
| [cheap-transport](cheap-transport.md) | The system's Nettle encrypts, and datagrams are read and sent in batches | Current |
| [node-path](node-path.md) | Rows are read in place, promises need no write, and a second thread sends replies | Current |
| [quick-start](quick-start.md) | A node starts from an archive of classes, and its compiler gives way only once it is warm | Current |
| [spaced-turns](spaced-turns.md) | A node does not nap through a wave: that gained on a model of a fleet, and not on real machines | A record |
| [cheap-node](cheap-node.md) | One acceptor is made cheap, and the warm-up plays a whole wave | Current |
| [overload](overload.md) | Nodes report their queues, and clients do most of the refusing | Current. The back-off among one volume's writers is replaced by [fewer-rounds](fewer-rounds.md) |
| [limits](limits.md) | A node refuses growth before memory, disk or descriptors run out | Current |
| [blocking-and-refusals](blocking-and-refusals.md) | No loop waits for its host, and a node that must not run exits | Current |
| [poison](poison.md) | An exception costs one cell, and not its nodes | Current |

## The cluster

| page | decision | status |
| --- | --- | --- |
| [roster](roster.md) | The roster is gossiped, and not agreed | Current |
| [failure-detection](failure-detection.md) | A dead node is repaired at once, and a silent rack is waited for | Current |
| [news-of-a-rack](news-of-a-rack.md) | Nodes take in the news of a silent rack slowly | Current |
| [placement](placement.md) | One cost function and a hash place a cell near its copies | Current |
| [catalog](catalog.md) | The catalog's shards are ordinary cells | Current. Deletion and reuse are replaced by [reused-names](reused-names.md) |
| [seven-seats](seven-seats.md) | A new cell needs seven synced seats | Current |
| [repair](repair.md) | Members repair their own cells, under throttles | Members still do. The throttles are replaced by [cheap-repair](cheap-repair.md) |
| [many-drivers](many-drivers.md) | Drivers pause by the load that they meet, and moves reach the catalog in batches | The pauses are replaced by [cheap-repair](cheap-repair.md). The batches are current |
| [swamped-machine](swamped-machine.md) | Drivers give a slow machine rests | Replaced by [cheap-repair](cheap-repair.md) |
| [cheap-repair](cheap-repair.md) | Swaps go in batches, under one pacer | Current, but its pace in a storm is replaced by [failovers-first](failovers-first.md) |
| [failovers-first](failovers-first.md) | Background work sits out a storm and takes slow turns; what renewal and a crowded start cost | Current |
| [drained-too-soon](drained-too-soon.md) | A drain ends only when the catalog has its moves | Current |
| [handover](handover.md) | Former members finish a move, and a drain counts every row until that is proved | Current |

## Storage servers

| page | decision | status |
| --- | --- | --- |
| [gateway](gateway.md) | One port serves HTTP and gRPC, and any node can take a retry | Current. How keys are timed is replaced by [clocks](clocks.md) |
| [crowded-gateway](crowded-gateway.md) | At a limit, whoever holds the most gives way | Current |
| [agent](agent.md) | The Java client, as a local process, serves other languages | Current, but for its [warm-up](agent-warm-up.md) |
| [agent-readiness](agent-readiness.md) | An agent's readiness is a real read of one of its volumes | Current. It now [sees a bar](false-alarms.md#a-barred-server) too |
| [agent-warm-up](agent-warm-up.md) | An agent warms up briefly, with the quick compiler alone | Current |
| [server-credentials](server-credentials.md) | Each server has a credential that members enforce, with no handshake | Current, but agents now [renew theirs](credential-renewal.md) |
| [credential-renewal](credential-renewal.md) | Agents renew their own credentials, and keep what works | Current |
| [switchover-and-bars](switchover-and-bars.md) | Both are made of promotes and attaches, which old clients can read | Current for switchovers. Bars are replaced by [bars](bars.md) |
| [bars](bars.md) | Members veto any value that gives a barred server a copy, unless it may have been decided | Current |
| [watch](watch.md) | Members tell watchers of their votes | Current |
| [listing](listing.md) | A list is a search of the nodes' rows, confirmed by reads | Current |
| [harborline](harborline.md) | The sample block store copies first and attaches last | Current |
| [whole-copies](whole-copies.md) | A copy saves that it is whole, and of which volume | Current |

## Operators

| page | decision | status |
| --- | --- | --- |
| [status](status.md) | A survey has the nodes count their cells against one picture of who is up | Current. The metrics now count by its rule too ([status-advice](status-advice.md)) |
| [status-advice](status-advice.md) | One list of advice serves the terminal and the page | Current |
| [false-alarms](false-alarms.md) | A survey carries its age, a loss is confirmed by the members, and only a lockout pages | Current |
| [recovery](recovery.md) | A lost cell is replaced, in an epoch from the clock | Current, with the corrections in [operator-mistakes](operator-mistakes.md) and [clocks](clocks.md) |
| [operator-mistakes](operator-mistakes.md) | A recovery may be suspended, `explain` reads the cell, and `attach` checks its server | Current |
| [rollout](rollout.md) | A rollout plans its steps from the real cells, and cells have no colours | Current |
| [staged-rollout](staged-rollout.md) | A release goes to two racks, their zone and each other zone, and is judged by real traffic | Current |

## Checks and measurements

| page | decision or subject | status |
| --- | --- | --- |
| [model-check](model-check.md) | Spin searches the protocol's departures from Paxos | Current |
| [reboot-model](reboot-model.md) | Spin searches the return from a reboot | Current |
| [simulator](simulator.md) | Planted bugs measure whether the random faults bite | Current |
| [test-time](test-time.md) | Tests run side by side, scaled to the cores | Current |
| [verifier](verifier.md) | A history is split by epoch, and then searched by key | Current |
| [replay](replay.md) | A wait counts from when its operation was due | Current |
| [senders](senders.md) | The load generator gets its share of the CPU, and compiles without guesses | Current |
| [waves](waves.md) | The storm is measured in waves, and not evenly; what the generator, the compilers and the start cost | Current |
| [benchmark-history](benchmark-history.md) | Benchmark runs and other figures up to 0.4.0 | Replaced by [the benchmark](../docs/benchmark.md) |
| [speed](speed.md) | Compiler settings, warm-up and deferred work make a storm fast | Current, but its even storm is replaced by [waves](waves.md), and repair's hold during a storm by [cheap-repair](cheap-repair.md) |
| [baseline](baseline.md) | The version that later ones are measured against | A record |
| [fleet-waves](fleet-waves.md) | Waves, ZooKeeper and a power cut on 66 to 1,000 machines, under 0.5.0 | A record |
| [scale](scale.md) | Runs on up to 1,000 machines | A record |
| [growth](growth.md) | Runs with 300 nodes and with 20,000,000 volumes on one machine | A record |
| [layout](layout.md) | A node's jar has no load generator, `Node` builds every part, and why the code did not shrink | Current |
| [review](review.md) | Readings of the code before 0.2.0, and what they found | A record |
| [independent-check](independent-check.md) | Each release's promises, tried on real processes | A record |
