# The journal

Each page records one decision: the problem, the options with their numbers, and what failed. A page describes the code as it was
when the page was written, under the class names of that time. The [manual](../README.md#documentation) describes it as it is.
Start with [consensus](consensus.md), [fast-path](fast-path.md) and [five-until-renewed](five-until-renewed.md).

## The protocol

| page | decision | status |
| --- | --- | --- |
| [consensus](consensus.md) | A cell has no leader and no log, and whoever asks drives it | Current. Its rule for rebooted seats is refined by [five-until-renewed](five-until-renewed.md) |
| [fast-path](fast-path.md) | Either copy's promote takes one sync | Current |
| [fewer-rounds](fewer-rounds.md) | An attach takes one round, a promote fetches no keys, and writers take turns | Current, but the attach in one round is [withdrawn](bugs/attach-of-unknown-server-granted.md) |
| [full-machine](full-machine.md) | Votes pass queued promotes, and behind queues only four are asked for them | Current |
| [client-path](client-path.md) | A client touches fewer objects for a promote, and repeats it later | Current, but the generator's settings and asking all seven to vote are replaced by [full-machine](full-machine.md) |
| [ask-four](ask-four.md) | A promote or an attach asks only as many members as leave four if a copy's rack is dead | Current |
| [full-size-cases](full-size-cases.md) | Why calls go unanswered when a zone dies or a stale crowd asks, five causes that were ended, and what asking fewer members gains | Current |
| [client-rehearsal](client-rehearsal.md) | A client rehearses what a wave brings, and a replay's rehearsal grows with its storm | Current |
| [primary-in-one-round](primary-in-one-round.md) | The primary's promote keeps its two round trips | Current |
| [one-round](one-round.md) | Clients and repair share one pure round of Paxos, and members lead none | Current |
| [members-lead](members-lead.md) | A member runs the driver for its callers, and has them ferry its messages in a cut | Current, and off by default |
| [the-question](the-question.md) | A write through a leader asks first, but a promote needs only a sign that its caller can hear | Current |
| [anchor](anchor.md) | The last seat decides a slot in one phase, in messages that all cells share | Current, for anchored cells |
| [the-hedge](the-hedge.md) | A caller leaves a late anchor on the word of a member that has looked into it | Current |
| [switch-to-leaders](switch-to-leaders.md) | What went with the caller's proposer, what serves 0.8.0, and each test that changed | Current |
| [who-drives](who-drives.md) | The client drives a round, and not a member | Current |
| [reused-names](reused-names.md) | A deletion takes effect in the catalog, and a reused name skips an epoch | Current |
| [keyed-refusals](keyed-refusals.md) | A refusal binds every try of a request key | Current, but [request-keys](request-keys.md) has the rule for requests that end an epoch |
| [request-keys](request-keys.md) | Nothing is kept beside the state, and a retried refusal shows the current record | Current, but members now [save some receipts](bugs/large-reads-wipe-receipts.md), whose loss costs only an answer |
| [clocks](clocks.md) | Keys and tokens are judged by the median of the nodes' clocks | Current |
| [memory-snapshots](memory-snapshots.md) | Ids, ballots and nonces come from the kernel at each use | Current |
| [protocol-level](protocol-level.md) | New messages and stored forms go on for the whole cluster at once | Current |
| [level-5](level-5.md) | Requests name their caller's level, and the level waits for old callers unless an operator asks | Current |

## A node

| page | decision | status |
| --- | --- | --- |
| [storage](storage.md) | All cells share one log, and a mark in shared memory tells an old disk | Current. After a reboot, [five-until-renewed](five-until-renewed.md) takes over |
| [what-a-mark-proves](what-a-mark-proves.md) | A mark voids only a log that ends before it in its own run | Current |
| [reboots](reboots.md) | Witnesses prove a rebooted disk, so that its seats need no renewal | Witnesses still find old disks. The rule is replaced by [five-until-renewed](five-until-renewed.md) |
| [five-until-renewed](five-until-renewed.md) | A rebooted seat counts only in a quorum of five until it is renewed | Current until the seat has [rejoined](rejoining.md) |
| [rejoining](rejoining.md) | A rebooted seat counts in full once four partners have synced its boot | Current |
| [seat-by-seat](seat-by-seat.md) | A rebooted seat stops being suspect once it has caught up in its own cell | Current |
| [void-seat](void-seat.md) | A void seat is no seventh answer, so some cells wait for a vouch with all nodes up | Current |
| [returning-zone](returning-zone.md) | A late node is waited for, and a cell is renewed once its members are back | Current |
| [restores-from-files](restores-from-files.md) | A folder's notes, its segments' stamps and the synced position show a restore from files | Current |
| [transport](transport.md) | Messages are sealed datagrams on plain NIO | The datagrams stay. Their size, nonces, cipher and sockets are changed by [node-path](node-path.md), [memory-snapshots](memory-snapshots.md) and [cheap-transport](cheap-transport.md) |
| [datagrams-or-tls](datagrams-or-tls.md) | Datagrams stay, after a trial of TCP with TLS | Current |
| [dead-paths](dead-paths.md) | A caller asks a silent node from another UDP port | Current |
| [cheap-transport](cheap-transport.md) | The system's Nettle encrypts, and datagrams are read and sent in batches | Current |
| [node-path](node-path.md) | Rows are read in place, promises need no write, and a second thread sends replies | Current |
| [quick-start](quick-start.md) | A node starts from an archive of linked classes, has only the quick compiler, and catches up before all else | Current |
| [spaced-turns](spaced-turns.md) | A node naps through a wave only if it is busy and lacks cores | Current |
| [collections](collections.md) | A node chooses when to collect its whole heap | Current |
| [node-in-a-wave](node-in-a-wave.md) | A sync looks only at files that changed, and repair's pass gives way to a crest | Replaced by [one-pacer](one-pacer.md) |
| [cheap-node](cheap-node.md) | One acceptor is made cheap, and the warm-up plays a whole wave | Current |
| [overload](overload.md) | Nodes report their queues, and clients do most of the refusing | Current. The back-off among one volume's writers is replaced by [fewer-rounds](fewer-rounds.md) |
| [after-a-flood](after-a-flood.md) | A writer outranks its own old promise, and behind long queues only four vote | Current |
| [limits](limits.md) | A node refuses growth before memory, disk or descriptors run out | Current |
| [blocking-and-refusals](blocking-and-refusals.md) | No loop waits for its host, and a node that must not run exits | Current |
| [poison](poison.md) | An exception costs one cell, and not its nodes | Current |

## The cluster

| page | decision | status |
| --- | --- | --- |
| [roster](roster.md) | The roster is gossiped, and not agreed | Current |
| [labels](labels.md) | A rack is known by its zone and name, and no label or file stops a known node | Current |
| [unknown-servers](unknown-servers.md) | An attach of a server that no node knows is not applied, and is no refusal | Current |
| [late-bars](late-bars.md) | A change of a server names its version, and an unbar raises epochs | Current |
| [proof-of-no-bar](proof-of-no-bar.md) | A node's word that there is no bar counts only once it has checked in its present run | Current |
| [proof-of-no-revocation](proof-of-no-revocation.md) | A revocation and a token's check both count seats, so they share a disk | Current |
| [failure-detection](failure-detection.md) | A dead node is repaired at once, and a silent rack is waited for | Current |
| [news-of-a-rack](news-of-a-rack.md) | Nodes take in the news of a silent rack slowly | Current |
| [shares](shares.md) | A small zone, rack or machine gets seats in proportion to its nodes | Current |
| [placement](placement.md) | One cost function and a hash place a cell near its copies | Current |
| [catalog-room](catalog-room.md) | The catalog has 16,384 shards of 272 KiB | Current |
| [folding](folding.md) | A full shard folds its oldest tombstones into one floor | Current |
| [catalog](catalog.md) | The catalog's shards are ordinary cells | Current. Deletion and reuse are replaced by [reused-names](reused-names.md) |
| [seven-seats](seven-seats.md) | A new cell needs seven synced seats | Current |
| [repair](repair.md) | Members repair their own cells, under throttles | Members still do. The throttles are replaced by [cheap-repair](cheap-repair.md) |
| [wipes-in-a-row](wipes-in-a-row.md) | On a busy machine repair waits for a refill, and from the second failure clients do too | Current |
| [refill](refill.md) | A wiped node takes its seats back in bulk, and votes with them until they are swapped | Current |
| [lives](lives.md) | In an anchored cell a swap names the lives of its seats, so proofs and fills outlast it | Current, for anchored cells |
| [chaos-losses](chaos-losses.md) | Lost cells are traced. Nodes ask for missing fragments, and no swap may end a cell | Current |
| [starved-cores](starved-cores.md) | Waits grow with the time that answers take, and gossip and rejoining go before clients | Current |
| [refill-on-starved-cores](refill-on-starved-cores.md) | Repair leaves a wiped node's seats to its refill, and a starting node gets a head start | Current |
| [news-of-a-return](news-of-a-return.md) | A wiped node tells every node itself, and long bursts of the roster's gossip go to fewer nodes | Current |
| [many-drivers](many-drivers.md) | Drivers pause by the load that they meet, and moves reach the catalog in batches | The pauses are replaced by [cheap-repair](cheap-repair.md). The batches are current |
| [swamped-machine](swamped-machine.md) | Drivers give a slow machine rests | Replaced by [cheap-repair](cheap-repair.md) |
| [cheap-repair](cheap-repair.md) | Swaps go in batches, under one pacer | Current, but its pace in a storm is replaced by [failovers-first](failovers-first.md) |
| [repair-window](repair-window.md) | One window limits background work, and mending gives way to a crest | Current |
| [faults-at-the-peak](faults-at-the-peak.md) | A client counts on no overdue member, and cells that only a hold puts at risk let a crest pass | Current |
| [cheaper-swaps](cheaper-swaps.md) | A swap asks four members, and sends its voters no state | Current |
| [deaths-in-a-row](deaths-in-a-row.md) | On crowded cores, mending stops backing off and other work makes way | Current |
| [far-drivers](far-drivers.md) | A few members outside the zone of a death drive its swaps | Current |
| [repair-at-full-size](repair-at-full-size.md) | Rows that are alike share one judgement, and groups of swaps grow with the cluster | Current |
| [lazy-catalog](lazy-catalog.md) | The catalog is told of every move, though skipping some saves two thirds of a repair's datagrams at first | Current |
| [lanes](lanes.md) | Cells are not kept in lanes of nodes | Current |
| [failovers-first](failovers-first.md) | Background work sits out a storm and takes slow turns; what renewal and a crowded start cost | Current, but repair no longer [waits a storm out](bugs/repair-waits-out-storm.md) |
| [drained-too-soon](drained-too-soon.md) | A drain ends only when the catalog has its moves | Replaced by [handover](handover.md) |
| [handover](handover.md) | Former members finish a move, and a drain counts every row until that is proved | Current |
| [drains](drains.md) | A move pauses once for a storm, and its driver spares a draining node half of the proof | Current |
| [leftovers](leftovers.md) | A row that no volume uses is settled for good as soon as it holds anything up | Current |

## Storage servers

| page | decision | status |
| --- | --- | --- |
| [gateway](gateway.md) | One port serves HTTP and gRPC, and any node can take a retry | Current. How keys are timed is replaced by [clocks](clocks.md) |
| [crowded-gateway](crowded-gateway.md) | At a limit, whoever holds the most gives way | Current |
| [agent](agent.md) | The Java client, as a local process, serves other languages | Current, but for its [warm-up](agent-warm-up.md) |
| [agent-readiness](agent-readiness.md) | An agent's readiness is a real read of one of its volumes | Current. It now [sees a bar](false-alarms.md#a-barred-server) too |
| [history](history.md) | Members log votes and decisions in files of their own, and a command joins them | Current |
| [interfaces](interfaces.md) | One call streams many promotes, and each interface is timed | Current |
| [agent-warm-up](agent-warm-up.md) | An agent warms up briefly, with the quick compiler alone | Current |
| [rollback-alarm](rollback-alarm.md) | A client withholds a record that is older than one it has seen, and raises an alarm | Current |
| [server-credentials](server-credentials.md) | Each server has a credential that members enforce, with no handshake | Current, but agents now [renew theirs](credential-renewal.md) |
| [ending-tokens](ending-tokens.md) | Any token can be revoked, what has expired stays so, and tokens need TLS | Current |
| [credential-renewal](credential-renewal.md) | Agents renew their own credentials, and keep what works | Current |
| [switchover-and-bars](switchover-and-bars.md) | Both are made of promotes and attaches, which old clients can read | Current for switchovers. Bars are replaced by [bars](bars.md) |
| [bars](bars.md) | Members veto any value that gives a barred server a copy, unless it may have been decided | Current |
| [watch](watch.md) | Members tell watchers of their votes | Current |
| [follow](follow.md) | Nodes near a server hint at its new volumes, and a watch on each does the rest | Current |
| [listing](listing.md) | A list is a search of the nodes' rows, confirmed by reads | Current |
| [harborline](harborline.md) | The sample block store copies first and attaches last | Replaced by the supervisor |
| [supervisor-module](supervisor-module.md) | The supervisor uses only public calls of the client | Current |
| [safe-blocks](safe-blocks.md) | Blocks go only to named hosts and users, and to a trash before they are destroyed | Current |
| [held-connections](held-connections.md) | `connect` repeats requests at the next primary, under a tenure that the cell keeps | Current |
| [gray-blocks](gray-blocks.md) | Pairs outlive jitter, dead flows and slow disks | Current |
| [supervisor](supervisor.md) | The agent keeps the rule, and a driver moves the blocks | Current, but its lease has gone |
| [pulses](pulses.md) | One heartbeat and one verdict for each peer, no lease, and a daemon that outlives its fence | Current |
| [quick-reads](quick-reads.md) | The gate's own thread takes the mirror's word, and reads cached blocks | Current |
| [quick-takeovers](quick-takeovers.md) | Heartbeats go before every backlog, and volumes that hosts want are taken over first | Current |
| [only-what-differs](only-what-differs.md) | A new copy is made from a former one by digests, and a trim is a write of zeros | Current |
| [blocks-check](blocks-check.md) | A model tested the supervisor without its lease. A restarted `connect` forgets a guest only after a time in which it could be served | Current |
| [adoption-check](adoption-check.md) | A model ran supervised volumes from the manual. A copying keeps 2 MiB in flight, and a failed fill ends with no host connected | Current |
| [whole-copies](whole-copies.md) | A copy saves that it is whole, and of which volume | Current |

## Operators

| page | decision | status |
| --- | --- | --- |
| [status](status.md) | A survey has the nodes count their cells against one picture of who is up | Current. The metrics now count by its rule too ([status-advice](status-advice.md)) |
| [ready-for-the-next](ready-for-the-next.md) | A node is ready only when the next may stop, and no advice gives up a disk without a forecast | Current |
| [status-advice](status-advice.md) | One list of advice serves the terminal and the page | Current |
| [one-judgement](one-judgement.md) | One pure judgement of a cell feeds every count of a survey, and the audits of the catalog stay apart | Current |
| [false-alarms](false-alarms.md) | A survey carries its age, a loss is confirmed by the members, and only a lockout pages | Current |
| [recovery](recovery.md) | A lost cell is replaced, in an epoch from the clock | Current, with the corrections in [operator-mistakes](operator-mistakes.md) and [clocks](clocks.md) |
| [kubernetes-and-backups](kubernetes-and-backups.md) | A budget on a ReplicaSet guards drains, and backups have a role of their own | Current |
| [volume-identity](volume-identity.md) | A volume has an identity, and `restore` and `recover` take proof or ask | Current |
| [operator-mistakes](operator-mistakes.md) | A recovery may be suspended, `explain` reads the cell, and `attach` checks its server | Current |
| [rollout](rollout.md) | A rollout plans its steps from the real cells, and cells have no colours | Current |
| [staged-rollout](staged-rollout.md) | A release goes to two racks, their zone and each other zone, and is judged by real traffic | Current |

## Checks and measurements

| page | decision or subject | status |
| --- | --- | --- |
| [manual-trial](manual-trial.md) | A model explained and ran a cluster from the manual alone, and the manual was mended where it stumbled | Current |
| [model-check](model-check.md) | Spin searches the protocol's departures from Paxos | Current |
| [reboot-model](reboot-model.md) | Spin searches the return from a reboot | Current |
| [simulator](simulator.md) | Planted bugs measure whether the random faults bite | Current |
| [simulated-callers](simulated-callers.md) | Request keys, credentials, bars and watches get a level of the simulator, with judges that go by decisions | Current |
| [honest-tests](honest-tests.md) | Every seeded test runs on fresh seeds, and no sweep excuses a seed | Current |
| [test-time](test-time.md) | Tests run side by side, scaled to the cores | Current |
| [ci-time](ci-time.md) | CI builds once, and runs its steps side by side, with real processes apart from simulated ones | Current |
| [verifier](verifier.md) | A history is split by epoch, and then searched by key | Current |
| [replay](replay.md) | A wait counts from when its operation was due | Current |
| [senders](senders.md) | The load generator gets its share of the CPU, and compiles without guesses | Current |
| [waves](waves.md) | The storm is measured in waves, and not evenly; what the generator, the compilers and the start cost | Current |
| [benchmark-history](benchmark-history.md) | Earlier benchmark runs and other figures | Replaced by [the benchmark](../docs/benchmark.md) |
| [benchmarks-to-0.9.0](benchmarks-to-0.9.0.md) | The figures of 0.7.0, 0.8.0 and the first leaders | Replaced by [the benchmark](../docs/benchmark.md) |
| [speed](speed.md) | Compiler settings, warm-up and deferred work make a storm fast | Current, but its even storm is replaced by [waves](waves.md), and repair's hold during a storm by [cheap-repair](cheap-repair.md) |
| [baseline](baseline.md) | The version that later ones are measured against | A record |
| [fleet-waves](fleet-waves.md) | Waves, ZooKeeper and a power cut on 66 to 1,000 machines, under 0.5.0 | A record |
| [small-fleet](small-fleet.md) | Healing and failovers on 66 machines, under 0.7.0 | A record |
| [full-fleet](full-fleet.md) | Healing and failovers on a large fleet, under 0.7.0 | On 498 machines no answer was wrong, and nearly every target for time was missed |
| [half-fleet-causes](half-fleet-causes.md) | Why the run on 498 machines missed its targets | Full cores, and a rebooted node that must ask every other. The zone was slow, and did not collapse |
| [scale](scale.md) | Runs on up to 1,000 machines | A record |
| [growth](growth.md) | Runs with 300 nodes and with 20,000,000 volumes on one machine | A record |
| [layout](layout.md) | A node's jar has no load generator, `Node` builds every part, and why the code did not shrink | Current |
| [review](review.md) | Readings of the code before 0.2.0, and what they found | A record |
| [contradictions](contradictions.md) | How 14 disagreements between the documents of 0.5.0 were settled | A record |
| [independent-check](independent-check.md) | Each release's promises, tried on real processes | A record |
| [promise-check](promise-check.md) | The promises of 0.7.0, and "a quorum in reach commits", on a record of 30 minutes | A record |
| [fault-scripts](fault-scripts.md) | The scripts of 107 earlier bugs, and the upgrade from 0.6.0, on real processes | A record |
| [clean-up](clean-up.md) | Little code is unused or repeated, so 0.7.0 stays larger than 0.6.0 | A record |

## Decisions since 0.8.0

| page | decision or subject |
| --- | --- |
| [full-size-0.8.0](full-size-0.8.0.md) | Where the time goes on 2,800 nodes, when a rack dies, a zone dies and a zone boots |
| [limits-of-0.8.0](limits-of-0.8.0.md) | The loads at which 0.8.0 slows down or collapses |
| [what-helps-a-fleet](what-helps-a-fleet.md) | Larger nodes and one sync shorten a wave on a fleet, and why the second sync stays |
| [quarter-fleet](quarter-fleet.md) | What leaders and lives cost on 63 machines, with small nodes and with large |
| [full-size-leaders](full-size-leaders.md) | Where the time goes on 2,800 nodes with leaders and lives, beside 0.8.0 |
| [short-manual](short-manual.md) | What was cut from the manual and the changelog, and what had to stay |
| [lead-prototype](lead-prototype.md) | A member leads with batches, and followers do not answer the caller |
| [crews](crews.md) | Healing should cost by the partner, with lives and bands, and with no crews or spares |
| [row-index](row-index.md) | Rows are indexed by partner, so that news of a node reads only the rows that name it |
| [kept-counts](kept-counts.md) | Status starts from the counts of a cluster in which all is well, and corrects them |
| [indexed-lists](indexed-lists.md) | A server's list reads only its own rows, and waiting searches share their proofs |
| [bands](bands.md) | The nodes of large racks are dealt into bands, which bound their partners |
| [one-pacer](one-pacer.md) | One class says when each piece of background work starts, by its rank and the load |
| [short-swaps](short-swaps.md) | Deaths in a row lose cells through the length of a swap on a full core; what a swap costs, and which swaps and look-ups were needless |
| [ten-times-the-data](ten-times-the-data.md) | The log takes only what changes in a shard; crowds of lists, whole lists and backups on large nodes |
| [glances](glances.md) | Whole lists and backups read quiet cells in bulk |
| [sums-for-lists](sums-for-lists.md) | Sums prove a search complete, in place of single volumes and shards |
| [crowd-of-streams](crowd-of-streams.md) | 40,000 streams that open at once, and when one may say `current` |
| [twenty-million](twenty-million.md) | The runs at 20,000,000 volumes, and `status` after a start |
| [safe-defaults](safe-defaults.md) | Ten harms that the manual only warned of are ended or bounded, and seven have no cure |
| [watching-keys](watching-keys.md) | A list of keys is a read, and a watch reads after each slot |
| [fleet-feed](fleet-feed.md) | The fleet's history and its feed pull the notes that members keep in memory, and show what a read proves |
| [python-and-c](python-and-c.md) | Thin libraries over the HTTP API, which hold the rules for retries |
| [the-collapse](the-collapse.md) | Why timers multiplied a leader's work under load, and what holds it up now |
| [the-ferry-and-its-waits](the-ferry-and-its-waits.md) | Why ferried calls took seconds, and why a far promote can still starve |
| [limiter-by-leader](limiter-by-leader.md) | A caller makes no pauses, and refuses only a line that keeps growing |
| [core](core.md) | The module for the rules of safety, and what could not be folded or deleted |
| [tenants](tenants.md) | A tenant is a signed prefix of names. How tokens and credentials carry it, and how a provisioner creates |
| [many-in-one-call](many-in-one-call.md) | Reads, checks and attaches get a streaming call, whose items take turns |
| [leaders-review](leaders-review.md) | A review of the switch to leaders: two faults, and a verdict on each test that changed |

## Decisions since 0.7.0

| page | decision |
| --- | --- |
| [bars-by-cell](bars-by-cell.md) | A cell proves its own bars |
| [contradictions-in-0.7.0](contradictions-in-0.7.0.md) | Where the documents of 0.7.0 contradicted each other |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What the fixes since 0.7.0 cost a storm of failovers |
| [time-through-leaders](time-through-leaders.md) | The largest wave of a full-size storm through leaders, beside its limit and 0.8.0 |
| [where-the-time-goes](where-the-time-goes.md) | Each phase of a full-size storm on 0.7.0 and 0.8.0, beside its limit |
| [calm-waves](calm-waves.md) | Taking the pauses and naps out of a wave |
| [slow-promotes](slow-promotes.md) | Where the slow promotes of a wave wait, and what shortened that |
| [rules-in-full](rules-in-full.md) | The rules of bars, revocations and request keys |
| [promise-check-0.8.0](promise-check-0.8.0.md) | The promises of 0.8.0, on records of real processes under faults |
| [safe-defaults-check](safe-defaults-check.md) | A model tried the trash, held connections and encrypted backups, and judged the tests that changed |
| [tenants-and-leaders-check](tenants-and-leaders-check.md) | A model tried tenants' tokens and indexed lists, read the code of leaders and lives, and judged the tests that changed |
| [promise-check-leaders](promise-check-leaders.md) | Records of real processes, planted faults and fresh seeds, once leaders were the default |
| [open-bugs-in-full](open-bugs-in-full.md) | The known issues before they were shortened, with exact triggers and figures |
| [current-needs-proof](current-needs-proof.md) | What makes a follow current |
| [evidence-of-copies](evidence-of-copies.md) | A copy is whole only on evidence |
| [ferried-rounds](ferried-rounds.md) | A caller is the nodes' network |
| [fills-across-a-swap](fills-across-a-swap.md) | Fills across a swap, and a fill from six |
| [gate](gate.md) | Hosts reach a driver only through a gate in the agent |
| [one-verdict](one-verdict.md) | One verdict for each name |
| [the-folder-and-its-notes](the-folder-and-its-notes.md) | A node's folder, and what its machine remembers |
| [zone-heals](zone-heals.md) | Whether a zone heals by itself |

## Bugs since 0.7.0

Models found them all. The [known issues](../docs/known-issues.md) also list open bugs that have a script but no page yet.

### Open since 0.7.0 (27)

| page | bug |
| --- | --- |
| [behind-members-slow-takeover](bugs/behind-members-slow-takeover.md) | Members that were behind held up a takeover on a lossy link |
| [cells-stay-queued-after-faults](bugs/cells-stay-queued-after-faults.md) | Three cells stayed one member short after all faults had ended |
| [dying-cell-waits-for-rests](bugs/dying-cell-waits-for-rests.md) | A dying cell's swap waited out a rest, or a member that was behind |
| [evacuated-recruit-is-attached](bugs/evacuated-recruit-is-attached.md) | A server got a copy after it was evacuated |
| [flooded-node-looks-silent](bugs/flooded-node-looks-silent.md) | A flooded node was silent to the health survey |
| [half-sent-write-breaks-a-moving-pair](bugs/half-sent-write-breaks-a-moving-pair.md) | A host that is cut off in mid-write costs a moving volume a copy |
| [harmless-swap-holds-up-failover](bugs/harmless-swap-holds-up-failover.md) | A harmless half-voted swap holds up failovers while its newcomers are cut off |
| [heapless-member-counts-as-healthy](bugs/heapless-member-counts-as-healthy.md) | A member with no heap left counted as healthy |
| [idle-guest-reaches-next-volume](bugs/idle-guest-reaches-next-volume.md) | A guest that was idle since 0.7.0 reaches the next volume of its name |
| [image-amid-last-writes](bugs/image-amid-last-writes.md) | An image from amid the last writes passes |
| [image-from-between-epochs](bugs/image-from-between-epochs.md) | An image from while a pair was in different epochs can pass |
| [large-reads-wipe-receipts](bugs/large-reads-wipe-receipts.md) | A few large reads made a volume forget its request keys |
| [light-client-throttles-itself](bugs/light-client-throttles-itself.md) | A client with a light load throttled itself |
| [live-copy-mounted-at-reboot](bugs/live-copy-mounted-at-reboot.md) | A copy of a running node's folder was taken when it covered that folder after a reboot |
| [lost-decision-slow-write](bugs/lost-decision-slow-write.md) | After a lost decision, an agent of 0.7.0 cannot write across a cut |
| [move-unprovable-to-new-quorum](bugs/move-unprovable-to-new-quorum.md) | A quorum of a moved cell's new seats could not be shown the move |
| [old-peer-never-answers-restart](bugs/old-peer-never-answers-restart.md) | A restarted copy waits for an empty agent of 0.7.0 |
| [one-fast-node-refuses-good-token](bugs/one-fast-node-refuses-good-token.md) | A machine that starts with a fast clock has good tokens refused |
| [originals-pass-revoked-token](bugs/originals-pass-revoked-token.md) | The originals of four clones pass a revoked token |
| [paused-half-takes-expired-token](bugs/paused-half-takes-expired-token.md) | A resumed machine with four seats of a cell takes an expired token |
| [power-cut-backdates-claimed-count](bugs/power-cut-backdates-claimed-count.md) | After a power cut, a claim's count looks older than it is |
| [ragged-cut-outlasts-the-hold](bugs/ragged-cut-outlasts-the-hold.md) | The small side of a ragged cut gives up a living node |
| [refused-retry-reads-anew](bugs/refused-retry-reads-anew.md) | A deposed server's repeat of a refused transaction has other values |
| [set-aside-files-stay-unread](bugs/set-aside-files-stay-unread.md) | No command reads files that all nodes have set aside |
| [slow-machine-stays-swamped](bugs/slow-machine-stays-swamped.md) | After a zone's power cut, a slow machine stays swamped |
| [split-starves-far-promote](bugs/split-starves-far-promote.md) | A busy primary starved a far secondary's promote in a partial cut |
| [stale-swap-ends-fills](bugs/stale-swap-ends-fills.md) | A half-voted swap lay behind the refills, and then ended its cell |

### Fixed since 0.7.0 (236)

| page | bug |
| --- | --- |
| [abandoned-fill-blocks-every-later-move](bugs/abandoned-fill-blocks-every-later-move.md) | After a finished fill was given up, an idle volume never moved |
| [address-is-limited-like-a-list](bugs/address-is-limited-like-a-list.md) | `address` calls were limited like lists |
| [agent-cannot-restart-on-full-xfs](bugs/agent-cannot-restart-on-full-xfs.md) | An agent could not restart on a full XFS disk |
| [agent-never-lets-go](bugs/agent-never-lets-go.md) | An agent never let go of a volume that its server had lost |
| [agent-oom-old-epochs](bugs/agent-oom-old-epochs.md) | An agent ran out of memory once its volumes had been through many epochs |
| [agent-oom-small-reads](bugs/agent-oom-small-reads.md) | An agent ran out of memory once its receipts held many small values |
| [any-server-opens-any-volume](bugs/any-server-opens-any-volume.md) | Any server's credential opened any volume |
| [api-watch-misses-deletion](bugs/api-watch-misses-deletion.md) | A loop of HTTP watches took a name's next volume for its own |
| [attach-by-hand-loses-writes](bugs/attach-by-hand-loses-writes.md) | An attach by hand destroyed the writes that a secondary had missed |
| [attach-judged-before-own-promote](bugs/attach-judged-before-own-promote.md) | An attach was refused by the record from before its own promote |
| [authority-locks-nodes-out](bugs/authority-locks-nodes-out.md) | `authority` reset the owner and mode of its secret |
| [back-forgets-first-rollout](bugs/back-forgets-first-rollout.md) | `rollout --back` exited with 0 and left most nodes on the new release |
| [back-to-right-folders-loses-cells](bugs/back-to-right-folders-loses-cells.md) | Going back to the right folders lost every cell |
| [bad-sector-wipes-good-copy](bugs/bad-sector-wipes-good-copy.md) | A bad sector and a crash erased the only good copy |
| [bar-suggests-unquoted-command](bugs/bar-suggests-unquoted-command.md) | Suggested commands left names unquoted |
| [barred-server-is-sent-new-blocks](bugs/barred-server-is-sent-new-blocks.md) | A barred server was sent the blocks written since its bar |
| [barred-spare-costs-the-secondary](bugs/barred-spare-costs-the-secondary.md) | Barring the server that a move filled cost the secondary |
| [bind-mount-hides-missing-disk](bugs/bind-mount-hides-missing-disk.md) | Behind a bind mount, a missing disk passed for an empty one |
| [blocks-and-mark-are-put-back](bugs/blocks-and-mark-are-put-back.md) | Old blocks passed for whole if their mark was put back with them |
| [blocks-are-put-back-alone](bugs/blocks-are-put-back-alone.md) | Old blocks under a current state passed for whole |
| [blocks-readable-by-every-user](bugs/blocks-readable-by-every-user.md) | Every user of a server could read its blocks |
| [broken-mirror-holds-off-secondary](bugs/broken-mirror-holds-off-secondary.md) | A primary that could not reach Tidepool held off its secondary |
| [bulk-create-calls-shard-full](bugs/bulk-create-calls-shard-full.md) | `create --csv` refused names for which a shard had room |
| [burst-outlives-timeout](bugs/burst-outlives-timeout.md) | In a burst, a Java client's operations ended long after their timeout |
| [caller-runs-pool-hangs-client](bugs/caller-runs-pool-hangs-client.md) | A full pool ran callbacks on the client's loop, which then hung |
| [caller-with-no-copy-lost-its-answer](bugs/caller-with-no-copy-lost-its-answer.md) | A caller with no copy lost an answer that 0.6.0 gave |
| [checkpoint-outruns-slow-disk](bugs/checkpoint-outruns-slow-disk.md) | On slow disks, a checkpoint held up all failovers for seconds |
| [claims-call-a-short-image-complete](bugs/claims-call-a-short-image-complete.md) | `claims` called a truncated image complete |
| [claims-call-missing-blocks-complete](bugs/claims-call-missing-blocks-complete.md) | `claims` called a copy with no blocks complete |
| [claims-pass-a-put-back-image](bugs/claims-pass-a-put-back-image.md) | `claims` called an image complete that was put back from a backup |
| [clones-elsewhere-let-barred-server-in](bugs/clones-elsewhere-let-barred-server-in.md) | Clones or old disks outside a cell let a barred server in, and a revoked credential pass |
| [close-outruns-its-callbacks](bugs/close-outruns-its-callbacks.md) | A pool that was shut down after `close` missed the last callbacks |
| [connect-keeps-closed-connections](bugs/connect-keeps-closed-connections.md) | `connect` kept a thread for each connection that had closed |
| [connect-keeps-old-readers-name](bugs/connect-keeps-old-readers-name.md) | `connect` went on asking under its former credential's name |
| [connect-misses-failover-after-restart](bugs/connect-misses-failover-after-restart.md) | `connect` went on asking a stopped primary |
| [connect-reads-only-old-answers](bugs/connect-reads-only-old-answers.md) | `connect` read only old answers after its primary was paused |
| [crowd-runs-out-of-time](bugs/crowd-runs-out-of-time.md) | A crowd's calls ran out their time in queues |
| [cut-off-connect-opens-next-volume](bugs/cut-off-connect-opens-next-volume.md) | A `connect` that missed a deletion wrote into the next volume |
| [cut-off-secondary-tells-no-count](bugs/cut-off-secondary-tells-no-count.md) | The image of a secondary that had told no count overwrote the good copy |
| [damaged-identity-hides-lost-syncs](bugs/damaged-identity-hides-lost-syncs.md) | Mending `store.id` destroyed the proof of lost syncs |
| [damaged-log-called-a-chown](bugs/damaged-log-called-a-chown.md) | A log that had lost synced votes took a vouch |
| [damaged-state-holds-up-good-copy](bugs/damaged-state-holds-up-good-copy.md) | A damaged state kept the other, good copy waiting |
| [dead-disk-secondary-takes-volume](bugs/dead-disk-secondary-takes-volume.md) | A secondary with a full or dead disk took the volume |
| [dead-majority-called-overload](bugs/dead-majority-called-overload.md) | A dead majority is called overload after a burst |
| [dead-peer-keeps-new-volumes-shut](bugs/dead-peer-keeps-new-volumes-shut.md) | New volumes did not open while old ones had all the turns to copy |
| [dead-primary-disk-no-failover](bugs/dead-primary-disk-no-failover.md) | A volume did not fail over when its primary's disk died |
| [death-in-first-open-strands-volume](bugs/death-in-first-open-strands-volume.md) | A volume never opened if its primary was wiped in the first open |
| [deaths-at-once-pass-for-an-outage](bugs/deaths-at-once-pass-for-an-outage.md) | Three deaths at once pass for the start of an outage |
| [decided-move-strands-credentials](bugs/decided-move-strands-credentials.md) | A caller with a credential that found a move decided was stranded at the new members |
| [demo-leaves-notes](bugs/demo-leaves-notes.md) | `demo` left a note for each node |
| [detached-disk-two-primaries](bugs/detached-disk-two-primaries.md) | Unmounting disks under their nodes gave an epoch two primaries |
| [disk-bound-flood-stops-failovers](bugs/disk-bound-flood-stops-failovers.md) | A flood that filled the disks, and not the cores, stopped failovers |
| [down-leaves-nodes-running](bugs/down-leaves-nodes-running.md) | `down` left nodes running after two `up` commands had overlapped |
| [down-needs-writable-disk](bugs/down-needs-writable-disk.md) | `down` stopped nothing once the nodes' disk was read-only |
| [drain-counts-dead-nodes](bugs/drain-counts-dead-nodes.md) | `drain` counted dead nodes among the seven that must be left |
| [drain-counts-full-nodes](bugs/drain-counts-full-nodes.md) | `drain` counted full nodes among the seven that must be left |
| [driver-silent-without-memfd](bugs/driver-silent-without-memfd.md) | The driver hid its own exception |
| [empty-disk-shows-pages-to-revoked-token](bugs/empty-disk-shows-pages-to-revoked-token.md) | A node on an empty or old disk showed its monitoring pages to a revoked token |
| [ended-credential-keeps-its-connections](bugs/ended-credential-keeps-its-connections.md) | A revoked or expired credential kept its connections |
| [epoch-changes-in-first-copy](bugs/epoch-changes-in-first-copy.md) | A new volume never opened if its epoch changed during the first copy |
| [evacuation-moves-the-wrong-copy](bugs/evacuation-moves-the-wrong-copy.md) | Evacuating the secondary of an unopened volume removed its primary |
| [event-thread-executor-loses-replies](bugs/event-thread-executor-loses-replies.md) | With an event thread's executor, a granted promote's future never completed |
| [expired-server-hears-no-revocation](bugs/expired-server-hears-no-revocation.md) | A server whose credential had expired kept revoked hosts |
| [export-returns-without-block-status](bugs/export-returns-without-block-status.md) | A guest that connected as a secondary returned got errors for good |
| [failed-write-leaves-copies-different](bugs/failed-write-leaves-copies-different.md) | A failed write left two whole copies that differed |
| [failing-copy-stalls-only-copy](bugs/failing-copy-stalls-only-copy.md) | A copying that kept failing held up a healthy only copy |
| [fast-zero-breaks-pair](bugs/fast-zero-breaks-pair.md) | A fast zeroing cost a volume its secondary |
| [first-epoch-above-2-53](bugs/first-epoch-above-2-53.md) | One volume could give its shard epochs that JSON rounds |
| [follow-counts-drained-nodes](bugs/follow-counts-drained-nodes.md) | A follow never became current beside drained and stopped nodes |
| [follow-current-after-pause](bugs/follow-current-after-pause.md) | After a pause, `follow` said `current` while a volume was missing |
| [follow-current-behind-cut](bugs/follow-current-behind-cut.md) | A follow said `current` throughout a cut that hid a volume |
| [follow-current-beside-lost-cell](bugs/follow-current-beside-lost-cell.md) | A follow stayed current while a cell was lost |
| [follow-current-too-soon](bugs/follow-current-too-soon.md) | After a cut, a follow said `current` while a volume was missing |
| [follow-merges-two-volumes](bugs/follow-merges-two-volumes.md) | A Java follow gave a name's next volume as a later epoch of the last |
| [forced-delete-tells-no-watcher](bugs/forced-delete-tells-no-watcher.md) | A forced deletion reached watchers up to 20 s late |
| [former-copy-forgets-its-last-epoch](bugs/former-copy-forgets-its-last-epoch.md) | A former copy forgot when it was last whole |
| [former-primary-admits-former-writer](bugs/former-primary-admits-former-writer.md) | A server that was primary again let the former writer in |
| [found-disks-revive-replaced-cell](bugs/found-disks-revive-replaced-cell.md) | Disks that were found again revived a cell that a recovery had replaced |
| [four-silent-nodes-disarm-folder-guard](bugs/four-silent-nodes-disarm-folder-guard.md) | Four dead nodes kept a machine from refusing an outdated folder |
| [full-disk-never-drops-deleted-volume](bugs/full-disk-never-drops-deleted-volume.md) | Deleting a volume freed no room on a full server |
| [full-disks-image-overwrites-good-copy](bugs/full-disks-image-overwrites-good-copy.md) | An image of a full primary overwrites the good copy |
| [full-keys-hide-wrong-primary](bugs/full-keys-hide-wrong-primary.md) | Keys with no room for the mark hid a wrong primary |
| [full-keys-make-any-primary-chosen](bugs/full-keys-make-any-primary-chosen.md) | With no room for `restored-from`, any later primary took itself for the restore's choice |
| [full-primary-stops-at-secondarys-restart](bugs/full-primary-stops-at-secondarys-restart.md) | A restart of the secondary stopped a volume whose primary was full |
| [gate-refuses-old-drivers-copy](bugs/gate-refuses-old-drivers-copy.md) | The gate refused a copy that a driver of 0.7.0 had made again |
| [gossiped-entry-halts-every-node](bugs/gossiped-entry-halts-every-node.md) | One gossiped entry could halt every node |
| [growing-file-eats-the-reserve](bugs/growing-file-eats-the-reserve.md) | Another program takes a full primary's reserve, and nobody serves |
| [healthy-before-ports-open](bugs/healthy-before-ports-open.md) | `status` said "All is well" while restarted nodes refused every HTTP call |
| [highest-claim-is-the-dropped-copy](bugs/highest-claim-is-the-dropped-copy.md) | The runbook's rule for `trust-copy` chose the dropped copy |
| [hint-of-no-wait-is-obeyed-at-once](bugs/hint-of-no-wait-is-obeyed-at-once.md) | A hint of 0 ms had a call repeat at every round trip |
| [history-hides-gap](bugs/history-hides-gap.md) | `history` left out a whole volume and marked no gap |
| [history-omits-promote-after-forced-delete](bugs/history-omits-promote-after-forced-delete.md) | `history` ended with a deposed primary after a forced deletion |
| [hold-stops-cold-upgraded-cluster](bugs/hold-stops-cold-upgraded-cluster.md) | Below level 4, a hold or one late node made every node exit |
| [host-firewall-hangs-connect](bugs/host-firewall-hangs-connect.md) | No volume opened behind a stateful firewall |
| [host-sleeps-after-server-returns](bugs/host-sleeps-after-server-returns.md) | A host waited long after its only copy was back |
| [hung-mount-stops-start](bugs/hung-mount-stops-start.md) | A share that hung kept nodes from starting, though they did not use it |
| [hung-recruit-is-never-given-up](bugs/hung-recruit-is-never-given-up.md) | A server whose disk hung kept other volumes on one copy |
| [image-after-last-count](bugs/image-after-last-count.md) | An image from after the last count served while its peer is off |
| [image-serves-while-its-peer-is-off](bugs/image-serves-while-its-peer-is-off.md) | A server on an old image served while its peer was off |
| [init-founds-over-lost-cluster](bugs/init-founds-over-lost-cluster.md) | `init` founded an empty cluster over one that had lost its data |
| [interrupted-init-forgets-for-restore](bugs/interrupted-init-forgets-for-restore.md) | An interrupted `init --for-restore` was forgotten |
| [kept-blocks-go-at-next-restart](bugs/kept-blocks-go-at-next-restart.md) | Blocks that were to stay were dropped at a later restart |
| [key-granted-and-refused-in-upgrade](bugs/key-granted-and-refused-in-upgrade.md) | A request key could be both granted and refused during an upgrade |
| [keyed-read-ends-unknown](bugs/keyed-read-ends-unknown.md) | A read with a request key ended as unknown |
| [large-shards-stall-failovers](bugs/large-shards-stall-failovers.md) | With large catalog shards, a short cut made a wave of failovers time out |
| [large-volume-kills-the-driver](bugs/large-volume-kills-the-driver.md) | Making a large volume killed the driver again and again |
| [large-write-never-ends](bugs/large-write-never-ends.md) | One large write broke up a healthy pair, and never ended |
| [late-mount-passes-old-blocks](bugs/late-mount-passes-old-blocks.md) | A late mount made old blocks a whole copy |
| [late-notices-let-a-write-grow](bugs/late-notices-let-a-write-grow.md) | A write could grow a volume whose members are all full |
| [log-takes-back-a-rejoin](bugs/log-takes-back-a-rejoin.md) | A node that had rejoined logged that its seats need a quorum of 5 |
| [lone-fast-node-stops-healthy-pair](bugs/lone-fast-node-stops-healthy-pair.md) | One node with a fast clock stopped a healthy pair |
| [lossy-link-flickers](bugs/lossy-link-flickers.md) | `status` named a lossy link only some of the time |
| [lost-cells-raise-no-lost-alert](bugs/lost-cells-raise-no-lost-alert.md) | A lost cell that still had a seat raised no alert of its loss |
| [machine-in-two-spellings](bugs/machine-in-two-spellings.md) | A machine under two names counted as two machines |
| [machines-behind-one-address](bugs/machines-behind-one-address.md) | Machines behind one NAT address counted as one |
| [missed-deletes-count-as-volumes](bugs/missed-deletes-count-as-volumes.md) | A node that was off for over 10 minutes counts deleted volumes |
| [mounting-the-disk-destroys-it](bugs/mounting-the-disk-destroys-it.md) | Mounting a node's true disk made the node overwrite it |
| [near-writer-starves-far-writes](bugs/near-writer-starves-far-writes.md) | A busy writer near the cell starved a far caller's writes |
| [new-ballot-starves-far-write](bugs/new-ballot-starves-far-write.md) | A redrawn ballot starved a far credential's write |
| [new-cluster-drops-old-blocks](bugs/new-cluster-drops-old-blocks.md) | Another cluster's volume of the same name erased both copies |
| [new-primary-is-no-holder](bugs/new-primary-is-no-holder.md) | A server that was attached and made primary in one slot could not write |
| [new-writer-gets-the-old-answer](bugs/new-writer-gets-the-old-answer.md) | A new writer is admitted by the old `writers` |
| [old-callers-relay-too-much](bugs/old-callers-relay-too-much.md) | At level 6, agents of 0.7.0 timed out in a modest storm |
| [old-connection-overwrites](bugs/old-connection-overwrites.md) | A write from an old connection overwrote a newer one |
| [old-copy-mounted-over-last-folder](bugs/old-copy-mounted-over-last-folder.md) | An old copy of a log was taken when it was mounted over the last folder |
| [old-folder-passes-skipped-epochs](bugs/old-folder-passes-skipped-epochs.md) | A folder that missed epochs before an upgrade overwrote the good copy |
| [old-host-writes-into-reused-name](bugs/old-host-writes-into-reused-name.md) | A deleted volume's guest wrote into the next volume of that name |
| [old-image-overwrites-good-copy](bugs/old-image-overwrites-good-copy.md) | An image of the same epoch overwrote the intact copy |
| [old-pointers-stop-lists](bugs/old-pointers-stop-lists.md) | After two drains in a row, lists and follows fail though every cell is whole |
| [old-takeover-vote-crowns-dead-secondary](bugs/old-takeover-vote-crowns-dead-secondary.md) | A dead secondary won the volume, and the healthy primary gave it up for good |
| [one-failed-sync-fails-all-writes](bugs/one-failed-sync-fails-all-writes.md) | After one failed sync, every write failed |
| [one-node-revives-expired-credential](bugs/one-node-revives-expired-credential.md) | One node with a slow clock renewed an expired credential |
| [only-copys-failed-write-is-mirrored](bugs/only-copys-failed-write-is-mirrored.md) | A write that an only copy had failed was sent to its mirror |
| [orphan-seats-of-a-named-cell](bugs/orphan-seats-of-a-named-cell.md) | The clean-up dropped seats of a cell that was in use |
| [owed-refill-is-given-up](bugs/owed-refill-is-given-up.md) | A refill that was still owed was given up |
| [own-host-name-on-loopback](bugs/own-host-name-on-loopback.md) | Supervisors with host names listened on loopback |
| [partial-vouch-is-called-no-change](bugs/partial-vouch-is-called-no-change.md) | A vouch for some of the nodes was reported as no change |
| [paused-machine-reads-stale](bugs/paused-machine-reads-stale.md) | A paused virtual machine gave stale reads |
| [plan-fills-in-barred-claim](bugs/plan-fills-in-barred-claim.md) | A plan filled in a barred server as the primary |
| [plan-overwrites-first-epoch](bugs/plan-overwrites-first-epoch.md) | A plan gave a volume another volume's `first-epoch` |
| [plan-pairs-new-epoch-with-old-primary](bugs/plan-pairs-new-epoch-with-old-primary.md) | A plan showed a record that never existed |
| [plan-passes-recreated-volume](bugs/plan-passes-recreated-volume.md) | `recover volumes --copies` passed a forgotten volume that had been created again |
| [plans-other-copy-is-not-whole](bugs/plans-other-copy-is-not-whole.md) | A copy that a plan named as secondary, or through its stand-in, was not whole |
| [pod-starts-without-its-disk](bugs/pod-starts-without-its-disk.md) | A pod started on the empty mount point of a missing disk |
| [power-cut-awaits-drained-zone](bugs/power-cut-awaits-drained-zone.md) | After a power cut, a cluster waited for a drained or removed zone |
| [promote-all-drops-actions](bugs/promote-all-drops-actions.md) | An operator's `promote-all` left promotes out of `actions` |
| [promotes-run-out-of-time](bugs/promotes-run-out-of-time.md) | Promotes beyond the capacity run out of time with no hint |
| [proven-restore-serves-old-image](bugs/proven-restore-serves-old-image.md) | A proven restore served an old image |
| [quiet-volumes-image-passes](bugs/quiet-volumes-image-passes.md) | An image of a quiet volume passed, however old it was |
| [readded-server-cannot-fail-over](bugs/readded-server-cannot-fail-over.md) | A server that was added again could not fail over through a member that missed the addition |
| [reader-overwrites-every-volume](bugs/reader-overwrites-every-volume.md) | A reader's credential could overwrite every volume |
| [reader-token-cannot-be-revoked](bugs/reader-token-cannot-be-revoked.md) | A reader's token with a storage server's name could not be revoked |
| [readyz-probes-starve-each-other](bugs/readyz-probes-starve-each-other.md) | After a restart of all nodes, their readiness probes starved each other |
| [reboot-forgets-last-folder](bugs/reboot-forgets-last-folder.md) | After a reboot a node started on a mistyped folder |
| [reboot-voids-refilled-seats](bugs/reboot-voids-refilled-seats.md) | A clean reboot voided the seats that a node had refilled |
| [recover-awaits-removed-zone](bugs/recover-awaits-removed-zone.md) | `recover` waited for ever for a removed zone |
| [recover-omits-backups-volumes](bugs/recover-omits-backups-volumes.md) | `recover volumes --backup` does not name the volumes that the catalog forgot |
| [recover-passes-corrected-plan](bugs/recover-passes-corrected-plan.md) | `recover` passed over a corrected plan |
| [recover-passes-recreated-volume](bugs/recover-passes-recreated-volume.md) | `recover volumes` passed a forgotten volume that had been created again |
| [refill-spreads-vetoed-swap](bugs/refill-spreads-vetoed-swap.md) | A refill spread the votes of a swap whose newcomers were dead |
| [refused-cas-starves-writers](bugs/refused-cas-starves-writers.md) | A caller that polled with a refused `cas` starved all other writers |
| [remounted-disk-overwrites-good-copy](bugs/remounted-disk-overwrites-good-copy.md) | A disk that was unmounted for one boot overwrote the good copy |
| [removed-key-makes-volume-new](bugs/removed-key-makes-volume-new.md) | Without its key first-epoch, a volume was made anew |
| [repair-finishes-swap-to-dead-rack](bugs/repair-finishes-swap-to-dead-rack.md) | A swap with one vote is finished after a refill, though its newcomers are dead |
| [replaced-server-strands-volume](bugs/replaced-server-strands-volume.md) | A new address for a running server stranded its volumes |
| [restarted-pair-refuses-each-others-notes](bugs/restarted-pair-refuses-each-others-notes.md) | Two agents that had both restarted refused each other's notes |
| [restore-calls-keyless-volume-superseded](bugs/restore-calls-keyless-volume-superseded.md) | `restore` said that a volume was deleted which never was |
| [restore-erases-key-last-served](bugs/restore-erases-key-last-served.md) | A restore erased an owner's key that was called `last-served` |
| [restore-exits-0-without-claimed-volumes](bugs/restore-exits-0-without-claimed-volumes.md) | `restore` exited with 0 while claimed volumes were not back |
| [restore-ignores-removed-nodes](bugs/restore-ignores-removed-nodes.md) | `restore --claims` proved a primary beside removed nodes that still ran |
| [restore-leaves-no-room-for-trust-copy](bugs/restore-leaves-no-room-for-trust-copy.md) | A restore gave away the room of `last-served` |
| [restore-makes-dropped-copy-whole](bugs/restore-makes-dropped-copy-whole.md) | A restore on the operator's word made a dropped copy whole again |
| [restore-passes-recreated-claimed-volume](bugs/restore-passes-recreated-claimed-volume.md) | `restore --claims` passed a volume that only the claims had, and that was created too early |
| [restore-passes-recreated-volume](bugs/restore-passes-recreated-volume.md) | `restore` passed a volume that was created too early |
| [restore-reverts-first-epoch](bugs/restore-reverts-first-epoch.md) | A second restore set `first-epoch` back |
| [restored-bar-leaves-primary](bugs/restored-bar-leaves-primary.md) | A restored bar left its server primary |
| [restored-volume-never-opens](bugs/restored-volume-never-opens.md) | A volume that was first opened after the backup never opened again |
| [restored-volume-stays-on-one-copy](bugs/restored-volume-stays-on-one-copy.md) | A restored volume got no second copy until a host opened it |
| [restored-volume-without-first-epoch-never-opens](bugs/restored-volume-without-first-epoch-never-opens.md) | A volume did not open after a restore from before its first opening |
| [restored-zone-outlives-its-witnesses](bugs/restored-zone-outlives-its-witnesses.md) | A restored zone was not found old once its outside witnesses had been drained |
| [resume-takes-earlier-rollout](bugs/resume-takes-earlier-rollout.md) | `rollout --resume` went on with an earlier rollout |
| [resumed-machine-renews-expired-credential](bugs/resumed-machine-renews-expired-credential.md) | A resumed machine renewed an expired credential |
| [resumed-machine-takes-expired-token](bugs/resumed-machine-takes-expired-token.md) | The nodes of one paused machine confirmed each other's time |
| [resumed-node-takes-expired-token](bugs/resumed-node-takes-expired-token.md) | A node whose machine was paused took tokens that had expired meanwhile |
| [resumed-primary-reads-stale](bugs/resumed-primary-reads-stale.md) | A SIGCONT undid the end of a lease |
| [resumed-recover-revives-deleted-volume](bugs/resumed-recover-revives-deleted-volume.md) | A suspended `recover` brought back a volume that was deleted meanwhile |
| [retire-passes-token-in-use](bugs/retire-passes-token-in-use.md) | `keys retire` succeeded while a token of the old key was in use |
| [retired-host-keeps-the-new-keys-gate](bugs/retired-host-keeps-the-new-keys-gate.md) | A host of a retired key kept the gate that it had opened under the new one |
| [retired-key-watch-goes-on](bugs/retired-key-watch-goes-on.md) | A watch outlived the retirement of its key |
| [retired-server-keeps-retired-hosts](bugs/retired-server-keeps-retired-hosts.md) | A server of a retired key keeps that key's hosts |
| [retiring-first-nodes-locks-out](bugs/retiring-first-nodes-locks-out.md) | Retiring all the seeds left no command able to find a volume |
| [returned-disk-never-refills](bugs/returned-disk-never-refills.md) | A disk that returned after a refill never took its seats back |
| [returning-server-shuts-hosts-out](bugs/returning-server-shuts-hosts-out.md) | A cleanly restarted server shut hosts out when it returned |
| [reused-name-reorders-writes](bugs/reused-name-reorders-writes.md) | One client's writes passed each other after a name was used again |
| [revoked-host-returns-in-a-blip](bugs/revoked-host-returns-in-a-blip.md) | A host that was revoked long ago got in during a short cut |
| [revoked-host-returns-through-one-node](bugs/revoked-host-returns-through-one-node.md) | A revoked host got its volume back through one node that had missed the revocation |
| [revoked-secondary-is-sent-blocks](bugs/revoked-secondary-is-sent-blocks.md) | A revoked secondary was sent blocks for 52 s |
| [revoked-watch-fed-by-cut-node](bugs/revoked-watch-fed-by-cut-node.md) | One member that missed a revocation kept a watch going |
| [rogue-holder-grants-twice](bugs/rogue-holder-grants-twice.md) | A server that broke the protocol could have its own volume's epoch granted twice |
| [rollback-check-misses-remirrored-primary](bugs/rollback-check-misses-remirrored-primary.md) | The check after a rollback missed two primaries once the first had a mirror |
| [rollback-check-misses-two-primaries](bugs/rollback-check-misses-two-primaries.md) | The check after a rollback missed two primaries of one epoch |
| [rule-ranks-stale-copy-above-moved-one](bugs/rule-ranks-stale-copy-above-moved-one.md) | The manual's rule ranked a stale copy above one that was moved |
| [running-copy-truncated](bugs/running-copy-truncated.md) | A running copy that is truncated and regrown stays whole |
| [seatless-disk-awaits-another-zone](bugs/seatless-disk-awaits-another-zone.md) | A wiped node that rebooted before its refill waited for another zone |
| [second-disk-on-same-mount-point](bugs/second-disk-on-same-mount-point.md) | An empty disk over a node's data disk was not refused |
| [second-restore-serves-nothing](bugs/second-restore-serves-nothing.md) | After a second restore of one backup, no supervised volume was served |
| [set-aside-blocks-new-cluster](bugs/set-aside-blocks-new-cluster.md) | A kept set-aside folder stopped the founding of a new cluster |
| [short-file-replaces-good-copy](bugs/short-file-replaces-good-copy.md) | A truncated image was copied over the intact one |
| [long-burst-loses-its-tail](bugs/long-burst-loses-its-tail.md) | A burst of eight seconds' work is not served whole |
| [silent-catalog-passes-for-far](bugs/silent-catalog-passes-for-far.md) | A silent catalog passed for a distant one, and a call slept through its time |
| [silent-members-consent-to-drain](bugs/silent-members-consent-to-drain.md) | Silent members counted as consent to `drain` and `remove` |
| [slow-reader-breaks-a-moving-pair](bugs/slow-reader-breaks-a-moving-pair.md) | A reader on a slow link cost a moving volume its copy |
| [slow-write-and-new-copy-never-end](bugs/slow-write-and-new-copy-never-end.md) | A slow write and a new copy broke each other for ever |
| [split-starves-secondarys-write](bugs/split-starves-secondarys-write.md) | A busy primary starved a credential's write in a partial cut |
| [stale-key-passes-skipped-epochs](bugs/stale-key-passes-skipped-epochs.md) | An upgraded agent trusted its own old key beside 0.7.0 |
| [stalled-disk-outlasts-lease](bugs/stalled-disk-outlasts-lease.md) | A stalled disk kept a lease from ending |
| [status-blind-when-all-disks-fail](bugs/status-blind-when-all-disks-fail.md) | `status` took an empty count for health |
| [status-misses-sealed-volumes](bugs/status-misses-sealed-volumes.md) | `status` was healthy after a killed recovery, though most volumes were dead |
| [stopping-node-logs-a-bug](bugs/stopping-node-logs-a-bug.md) | A stopping node logged a request as a bug |
| [suspended-primary-reads-stale](bugs/suspended-primary-reads-stale.md) | A suspend stretched a lease |
| [switchover-and-back-drops-a-copy](bugs/switchover-and-back-drops-a-copy.md) | Two switchovers in a row dropped a healthy copy |
| [thin-cells-left-to-each-other](bugs/thin-cells-left-to-each-other.md) | `what-if` counted no thin cell, as each member left it to another |
| [torn-catch-up-is-not-partial](bugs/torn-catch-up-is-not-partial.md) | An interrupted catch-up passed for a former copy |
| [trust-copy-of-empty-server-strands-blocks](bugs/trust-copy-of-empty-server-strands-blocks.md) | `trust-copy` of an empty server could not be taken back |
| [trust-copy-refuses-the-peers-disk](bugs/trust-copy-refuses-the-peers-disk.md) | `trust-copy` did not take the disk of the server's own peer |
| [trust-copy-refuses-whole-old-image](bugs/trust-copy-refuses-whole-old-image.md) | `trust-copy` refused a whole backup of 0.7.0 |
| [trust-copy-takes-old-half-copy](bugs/trust-copy-takes-old-half-copy.md) | `trust-copy` takes a half-made copy of 0.7.0 |
| [trust-records-crowns-a-losing-vote](bugs/trust-records-crowns-a-losing-vote.md) | `--trust-records` made a dropped secondary the primary |
| [trust-records-drops-the-living-copy](bugs/trust-records-drops-the-living-copy.md) | A recovery that named a dead primary gave up the only complete copy |
| [undone-choice-is-called-wrong](bugs/undone-choice-is-called-wrong.md) | After a wrong choice was undone, `restore --claims` advises undoing the right one |
| [unreachable-recruit-blocks-opens](bugs/unreachable-recruit-blocks-opens.md) | An unreachable recruit kept hosts from opening a healthy only copy |
| [up-founds-anew-without-its-disk](bugs/up-founds-anew-without-its-disk.md) | `up` founded a new cluster when its disk was not mounted |
| [vetoed-swap-stops-cell](bugs/vetoed-swap-stops-cell.md) | A vetoed swap stopped a cell for good, and no tool saw it |
| [watch-ok-behind-cut](bugs/watch-ok-behind-cut.md) | Among thousands of watches, one said "no news" long after a cut |
| [way-back-leaves-a-stale-mark](bugs/way-back-leaves-a-stale-mark.md) | Copies that 0.7.0 had made again passed for altered |
| [winning-promote-is-refused](bugs/winning-promote-is-refused.md) | The promote that caused a takeover was refused |
| [wiped-primary-is-restored-as-new](bugs/wiped-primary-is-restored-as-new.md) | A restore gave hosts zeros from a wiped primary |
| [write-caught-by-a-full-disk](bugs/write-caught-by-a-full-disk.md) | A write waited out its timeout if its members ran out of room between its two phases |

## Bugs since 0.5.0

Models found them all. Each page says which part was under test. The [known issues](../docs/known-issues.md) describe the open ones for users.

### Argued to be impossible to fix (6)

Each page has the argument, and says whether a second model tried to refute it.

| page | bug |
| --- | --- |
| [cut-before-power-loss-stalls-six-members](bugs/cut-before-power-loss-stalls-six-members.md) | Six members do not commit if three lost their network before their power |
| [four-members-wait-for-vouch](bugs/four-members-wait-for-vouch.md) | Four members do not commit if one of them has rebooted |
| [lost-ticks-void-a-zone](bugs/lost-ticks-void-a-zone.md) | Disks that lose their last syncs void an idle zone |
| [old-release-keeps-its-faults](bugs/old-release-keeps-its-faults.md) | Programs of an earlier release keep its faults |
| [two-old-disks](bugs/two-old-disks.md) | Two old disks in one cell give an epoch two primaries |
| [vouch-for-old-disk](bugs/vouch-for-old-disk.md) | A vouch for an old disk gives an epoch two primaries |

### Open, after a fix failed (1)

Each page says what was tried.

| page | bug |
| --- | --- |
| [resume-waits-on-its-own-hold](bugs/resume-waits-on-its-own-hold.md) | `rollout --resume` waits for slack that its own hold keeps repair from making |

### Open, with no fix tried (5)

| page | bug |
| --- | --- |
| [drain-slows-clients](bugs/drain-slows-clients.md) | A drain slows clients by more than its limit |
| [restore-fails-beside-slow-and-dead-node](bugs/restore-fails-beside-slow-and-dead-node.md) | `restore` fails beside a slow node if the spare nodes are dead |
| [second-rack-of-two-starts-repair](bugs/second-rack-of-two-starts-repair.md) | A rack of two that goes off beside a held rack starts some repair |
| [stolen-credential-lives-on](bugs/stolen-credential-lives-on.md) | Expiry does not always end a stolen credential |
| [unexplained-on-the-fleet](bugs/unexplained-on-the-fleet.md) | Three results on the fleet were never explained |

### Fixed in part (38)

Each page says what is left.

| page | bug |
| --- | --- |
| [agent-cannot-start-on-bad-disk](bugs/agent-cannot-start-on-bad-disk.md) | With the default socket, the agent could not restart on a bad disk |
| [attach-passes-in-doubt](bugs/attach-passes-in-doubt.md) | An attach of an unknown server passed when too few nodes could deny it |
| [back-restarts-unheard-nodes-at-once](bugs/back-restarts-unheard-nodes-at-once.md) | `rollout --back` restarted at once all nodes that it could not hear |
| [bar-unsettled-after-cold-upgrade](bugs/bar-unsettled-after-cold-upgrade.md) | A bar ended as unknown beside volumes that were busy or being deleted |
| [cell-counts-lag](bugs/cell-counts-lag.md) | The metrics' counts of cells can be late or wrong |
| [cut-node-keeps-mended-cells-short](bugs/cut-node-keeps-mended-cells-short.md) | Beside a partly cut-off node, `status` went on calling mended cells short |
| [dead-neighbours-fill-send-buffer](bugs/dead-neighbours-fill-send-buffer.md) | A dead rack on the same subnet filled an agent's send buffer |
| [deaf-secondary-takes-over](bugs/deaf-secondary-takes-over.md) | A secondary that could only send deposed a healthy primary |
| [disks-die-faster-than-repair](bugs/disks-die-faster-than-repair.md) | Disks died faster than repair replaced them |
| [far-attach-forgotten-at-first-try](bugs/far-attach-forgotten-at-first-try.md) | A far caller's keyed attach ends as `forgotten` at its first try |
| [full-member-blocks-repair-and-attach](bugs/full-member-blocks-repair-and-attach.md) | A full member that was behind blocked repair and attaches |
| [full-member-stops-growth](bugs/full-member-stops-growth.md) | One full member stopped the growth of all its volumes |
| [late-create-revives-volume](bugs/late-create-revives-volume.md) | A late `create` with no key brings a deleted volume back |
| [live-housekeeping-makes-copies](bugs/live-housekeeping-makes-copies.md) | A backup of running nodes, and a power cut, made good disks copies |
| [one-fast-key-ends-servers-refusals](bugs/one-fast-key-ends-servers-refusals.md) | One promote from a fast clock ended its server's keyed refusals |
| [overloaded-without-overload](bugs/overloaded-without-overload.md) | Callers were told of an overload that was not there |
| [own-promise-restarts-each-try](bugs/own-promise-restarts-each-try.md) | A far writer never got past a dead promise |
| [promote-unknown-on-healthy-cluster](bugs/promote-unknown-on-healthy-cluster.md) | A promote can end as unknown on a healthy cluster |
| [quarantine-blocks-its-own-mend](bugs/quarantine-blocks-its-own-mend.md) | A quarantined cell stopped the rollout that would mend it |
| [recover-revives-barred-primary](bugs/recover-revives-barred-primary.md) | `recover catalog` made volumes whose primary was barred |
| [recovery-with-wrong-clocks](bugs/recovery-with-wrong-clocks.md) | A recovery trusts the clocks, and the operator's word on the copies |
| [removed-old-nodes-ignore-cluster-file](bugs/removed-old-nodes-ignore-cluster-file.md) | Removed nodes of 0.5.0 granted a promote to a new credential |
| [resume-skips-slack](bugs/resume-skips-slack.md) | `rollout --resume` restarted a cell's fourth member |
| [resumed-node-forgets-votes](bugs/resumed-node-forgets-votes.md) | A node that is resumed from a snapshot of its memory forgets its votes |
| [retire-forgets-agent-after-restart](bugs/retire-forgets-agent-after-restart.md) | After nodes restarted, `keys retire` forgot a cut-off agent |
| [retire-misses-cut-off-agent](bugs/retire-misses-cut-off-agent.md) | `keys retire` passed while a lagging agent was cut off |
| [rollout-passes-wrong-answers](bugs/rollout-passes-wrong-answers.md) | A rollout can pass a release that answers wrongly, and two could run at once |
| [slightly-fast-key-fails-others-writes](bugs/slightly-fast-key-fails-others-writes.md) | A key that was a little ahead stopped the name's next volume |
| [slow-after-flood](bugs/slow-after-flood.md) | Some operations waited for seconds after a flood |
| [slow-machine-stalls-renewal](bugs/slow-machine-stalls-renewal.md) | A zone's renewal did not end beside one slow machine |
| [slow-node-stays-swamped](bugs/slow-node-stays-swamped.md) | A slow node that quorums need stayed swamped |
| [slow-rename-makes-a-copy](bugs/slow-rename-makes-a-copy.md) | A slow rename before a kill makes a true folder count as a copy |
| [slow-spare-gives-a-rack-a-majority](bugs/slow-spare-gives-a-rack-a-majority.md) | A death beside a slow spare gave a rack a majority |
| [small-faults](bugs/small-faults.md) | Six small mismatches between the API and its manual |
| [suspect-node-takes-seats-unrenewed](bugs/suspect-node-takes-seats-unrenewed.md) | Repair moved good seats to a suspect node, and nothing renewed them |
| [two-suspects-and-a-wipe-stick-cells](bugs/two-suspects-and-a-wipe-stick-cells.md) | Cells waited for a vouch with all nodes up |
| [unreadable-state-blocks-recovery](bugs/unreadable-state-blocks-recovery.md) | One state that throws stopped every recovery |
| [up-starts-removed-nodes](bugs/up-starts-removed-nodes.md) | Removed nodes that started first granted promotes |

### Ended by a change of design or of a promise (14)

Each page describes the bug as 0.6.0 had it.

| page | bug | the change |
| --- | --- | --- |
| [added-server-refused-across-cut](bugs/added-server-refused-across-cut.md) | A server that was added beyond a cut was refused as unknown | [unknown-servers](unknown-servers.md) |
| [agent-refusal-not-kept](bugs/agent-refusal-not-kept.md) | The retry of a server with no copy gets a later record | [request-keys](request-keys.md) |
| [create-before-restore-reuses-epochs](bugs/create-before-restore-reuses-epochs.md) | A name that was created before the restore kept its old epochs | [volume-identity](volume-identity.md) |
| [forbidden-for-a-slow-member](bugs/forbidden-for-a-slow-member.md) | A write with no epoch is not refused while the members cannot reach each other |
| [key-marks-run-out](bugs/key-marks-run-out.md) | The marks of a volume's keys could be lost | [request-keys](request-keys.md) |
| [keyed-promote-retry-changes-answer](bugs/keyed-promote-retry-changes-answer.md) | The retry of a keyed promote got another denial | [request-keys](request-keys.md) |
| [leftover-cells-hide-volumes](bugs/leftover-cells-hide-volumes.md) | Cells of an interrupted creation hid volumes from `remove --lost` and `what-if` | [level-5](level-5.md) |
| [old-agent-cannot-attach-after-fast-clocks](bugs/old-agent-cannot-attach-after-fast-clocks.md) | An agent of 0.5.0 cannot re-mirror a volume that took keys from the future | [level-5](level-5.md) |
| [operator-token-not-revocable](bugs/operator-token-not-revocable.md) | An operator's or monitor's token cannot be revoked | [ending-tokens](ending-tokens.md) |
| [plain-link-with-token](bugs/plain-link-with-token.md) | `up` printed a link that sent a token in the clear | [ending-tokens](ending-tokens.md) |
| [queued-unbar-undoes-later-bar](bugs/queued-unbar-undoes-later-bar.md) | An `unbar` that waited in a paused node's socket undid a later bar | [late-bars](late-bars.md) |
| [recover-prefers-unclaimed-cell](bugs/recover-prefers-unclaimed-cell.md) | `recover catalog` gave live names to the cells of a killed `restore` | [volume-identity](volume-identity.md) |
| [timed-out-bar-runs-on-after-unbar](bugs/timed-out-bar-runs-on-after-unbar.md) | A bar that had timed out ran on after an `unbar` | [late-bars](late-bars.md) |
| [watch-misses-deletion](bugs/watch-misses-deletion.md) | A watch followed the next volume of its name | [volume-identity](volume-identity.md) |

### Fixed (288)

| page | bug |
| --- | --- |
| [add-servers-livelock-with-dead-node](bugs/add-servers-livelock-with-dead-node.md) | With one node dead, many `add-servers` of new racks never ended |
| [agent-cannot-carry-move](bugs/agent-cannot-carry-move.md) | An agent could not carry a move to the new members |
| [agent-connections](bugs/agent-connections.md) | The agent closed promotes' connections far below its limits |
| [agent-goes-back-to-old-credential](bugs/agent-goes-back-to-old-credential.md) | One node's refusal sent an agent back to its old credential |
| [agent-keeps-deleted-location](bugs/agent-keeps-deleted-location.md) | The agent kept the old location of a volume that was created again |
| [agent-lists-only-with-none-saved](bugs/agent-lists-only-with-none-saved.md) | An agent with only some locations saved never listed the rest |
| [agent-oom-answer-burst](bugs/agent-oom-answer-burst.md) | A burst of large answers ran the agent out of memory |
| [agent-oom-cancelled-calls](bugs/agent-oom-cancelled-calls.md) | Cancelled calls kept their bodies, and the agent ran out of memory |
| [agent-oom-kept-states](bugs/agent-oom-kept-states.md) | The agent kept every volume's whole state, and ran out of memory |
| [agent-unknown-bind-host](bugs/agent-unknown-bind-host.md) | An agent whose `--bind` host was not found stayed down |
| [agent-unready-after-cells-moved](bugs/agent-unready-after-cells-moved.md) | The agent said that it was not ready while promotes were granted |
| [attach-given-up-for-a-promote](bugs/attach-given-up-for-a-promote.md) | An attach ended as unknown with a quorum in reach |
| [attach-needs-four-machines](bugs/attach-needs-four-machines.md) | An attach hung if the members in reach shared three machines |
| [attach-of-unknown-server-granted](bugs/attach-of-unknown-server-granted.md) | The attach after a failover could name an unknown server |
| [attach-starves-writers-and-repair](bugs/attach-starves-writers-and-repair.md) | After one attach, a busy client outbid all other writers |
| [attaches-spend-full-members-reserve](bugs/attaches-spend-full-members-reserve.md) | Attaches used up the room that full members kept for failovers |
| [back-blocked-by-one-dead-node](bugs/back-blocked-by-one-dead-node.md) | One dead node on a live machine blocked `rollout --back` |
| [back-leaves-unrecorded-hold](bugs/back-leaves-unrecorded-hold.md) | `rollout --back` succeeded and left nodes held |
| [back-restarts-revived-nodes](bugs/back-restarts-revived-nodes.md) | `rollout --back` restarted running nodes with no check of slack |
| [back-trusts-unconfirmed-hold](bugs/back-trusts-unconfirmed-hold.md) | `rollout --back` trusted a hold that was never confirmed |
| [backup-from-stale-roster](bugs/backup-from-stale-roster.md) | A backup took its servers from one stale node |
| [backup-lacks-new-server](bugs/backup-lacks-new-server.md) | A backup lacked a server that its volumes named |
| [bad-sector-stops-node](bugs/bad-sector-stops-node.md) | One bad sector kept a node from starting |
| [bar-begun-in-outage-keeps-sole-copies](bugs/bar-begun-in-outage-keeps-sole-copies.md) | A bar that began in an outage did not notice its unbar |
| [bar-exits-0-with-sole-copies](bugs/bar-exits-0-with-sole-copies.md) | `bar` exited with 0 when it could not list the sole copies |
| [bar-leaves-no-room-for-old-disk](bugs/bar-leaves-no-room-for-old-disk.md) | Three silent nodes and one old disk let a barred server in |
| [bar-lists-only-some-sole-copies](bugs/bar-lists-only-some-sole-copies.md) | `bar` listed only the first 1,000 sole copies |
| [bar-outlasts-unbar](bugs/bar-outlasts-unbar.md) | A `bar` and an `unbar` that overlapped both reported success |
| [bar-relay-keeps-long-names](bugs/bar-relay-keeps-long-names.md) | A server can fill a node's memory with names |
| [bar-undone-by-older-unbar](bugs/bar-undone-by-older-unbar.md) | An earlier `unbar` undid a bar that had reached every node |
| [barred-server-called-unknown](bugs/barred-server-called-unknown.md) | A barred server was refused as unknown |
| [bulk-create-exits-3](bugs/bulk-create-exits-3.md) | `create --csv` exited 3 after it had created volumes |
| [busy-writers-starve-far-attach](bugs/busy-writers-starve-far-attach.md) | Busy writers starved an attach from 800 ms away |
| [census-trails-repair](bugs/census-trails-repair.md) | In a storm, the census was late to show that repair was done |
| [chaos-neglects-cells](bugs/chaos-neglects-cells.md) | Repair left a few cells alone until they were lost |
| [chroot-refuses-good-folder](bugs/chroot-refuses-good-folder.md) | In a chroot, a node refused its good folder |
| [clean-up-defeats-other-creations](bugs/clean-up-defeats-other-creations.md) | The clean-up of lost cells defeated the creation of other volumes |
| [cleaner-deletes-store-id](bugs/cleaner-deletes-store-id.md) | A cleaner deleted `store.id`, and the next start voided the log |
| [client-ignores-new-seeds](bugs/client-ignores-new-seeds.md) | A running client ignored the seeds of a replaced credential |
| [client-returns-to-stalled-node](bugs/client-returns-to-stalled-node.md) | A new client kept asking nodes that gave it no list of nodes |
| [clients-miss-renamings](bugs/clients-miss-renamings.md) | Agents and Java clients did not learn of a renamed zone |
| [cloned-node-lets-barred-server-in](bugs/cloned-node-lets-barred-server-in.md) | A cloned node let a barred server get copies |
| [command-misses-last-change](bugs/command-misses-last-change.md) | A command missed the change that the one before it had confirmed |
| [counted-lift-ties-later-bar](bugs/counted-lift-ties-later-bar.md) | After one change from a fast clock, a failed lift undid a later bar or removal |
| [crash-loop-voids-oldest-seats](bugs/crash-loop-voids-oldest-seats.md) | 257 unclean starts voided the seats of a log from before 0.4.0 |
| [create-after-restore-reuses-epochs](bugs/create-after-restore-reuses-epochs.md) | A creator that missed a restore gave a lost name its old epochs |
| [create-ignores-timeout](bugs/create-ignores-timeout.md) | `create` and `bar` ignored their timeouts |
| [created-but-not-found](bugs/created-but-not-found.md) | A late claim named nodes that had been removed |
| [creator-ignores-drain](bugs/creator-ignores-drain.md) | A long creation put new cells on drained nodes |
| [cut-node-counts-no-cells](bugs/cut-node-counts-no-cells.md) | A node that took itself for cut off left its cells out of the counts |
| [cut-off-promote-delays-others](bugs/cut-off-promote-delays-others.md) | A cut-off server's repeated promote held up other writes |
| [cut-plan-restores-part](bugs/cut-plan-restores-part.md) | A plan that a full disk cut short restored a part |
| [dead-cell-hides-moved-cell](bugs/dead-cell-hides-moved-cell.md) | Calls to a dead cell hid a whole cell that had moved |
| [dead-deleter-stalls-credentials](bugs/dead-deleter-stalls-credentials.md) | A deleter that died halfway left calls under a credential unanswered |
| [dead-promise-blocks-short-timeouts](bugs/dead-promise-blocks-short-timeouts.md) | A left-over promise stopped all writes with a short timeout |
| [dead-promote-fails-each-node-once](bugs/dead-promote-fails-each-node-once.md) | A dead promote failed a short write once at each node |
| [dead-second-address-fills-send-buffer](bugs/dead-second-address-fills-send-buffer.md) | A living node's dead second address filled the send buffer |
| [deaf-primary-stops-failover](bugs/deaf-primary-stops-failover.md) | A primary that could only send was never replaced |
| [drain-crawls-with-loss-on-busy-nodes](bugs/drain-crawls-with-loss-on-busy-nodes.md) | A drain crawls when packets are lost on busy nodes |
| [drain-passes-emptied-cell](bugs/drain-passes-emptied-cell.md) | A drain passed the members of a cell that all ran on empty folders |
| [drain-returns-at-once](bugs/drain-returns-at-once.md) | A node that had just started passed for drained |
| [drain-returns-too-soon](bugs/drain-returns-too-soon.md) | A drain ended before the new members had the state |
| [drain-stalls-on-a-swapped-leftover](bugs/drain-stalls-on-a-swapped-leftover.md) | A drain stalled on a leftover that was swapped late |
| [drain-stuck-after-lost-packet](bugs/drain-stuck-after-lost-packet.md) | One lost datagram held up a later drain |
| [drain-stuck-on-deleted](bugs/drain-stuck-on-deleted.md) | A node that missed a deletion could not be drained |
| [drain-stuck-on-leaked-follow-up](bugs/drain-stuck-on-leaked-follow-up.md) | A drain stayed at its last replicas after cuts had healed |
| [dropped-state-skips-inquiry](bugs/dropped-state-skips-inquiry.md) | A keyed write was `forgotten` without asking the members |
| [earlier-unbar-beats-later-bar](bugs/earlier-unbar-beats-later-bar.md) | A failed `unbar` from a fast clock undid a later `bar` |
| [eighth-machine-lets-barred-server-in](bugs/eighth-machine-lets-barred-server-in.md) | A barred server got copies after an eighth machine had joined in a cut |
| [ended-recovery-blocks-rollouts](bugs/ended-recovery-blocks-rollouts.md) | A `recover` that ended by itself leaves a hold, which stops later rollouts |
| [era-crowds-out-restored-volumes](bugs/era-crowds-out-restored-volumes.md) | The era's entry kept a full shard's volumes from being restored |
| [erase-deletes-other-clusters-key](bugs/erase-deletes-other-clusters-key.md) | `down --erase` deleted another cluster's key |
| [error-in-sync-thread-hangs-disk](bugs/error-in-sync-thread-hangs-disk.md) | An unchecked error in the sync thread hung the disk for good |
| [failed-bar-carries-lift-past-bar](bugs/failed-bar-carries-lift-past-bar.md) | One failed bar carries a counted lift past a later bar |
| [failed-create-applies-later](bugs/failed-create-applies-later.md) | A creation that had failed took effect later |
| [far-caller-gives-way-to-itself](bugs/far-caller-gives-way-to-itself.md) | A far promote or attach could still lose to near writers |
| [far-reader-outlives-ticket](bugs/far-reader-outlives-ticket.md) | A far reader got no answer while members could not reach each other |
| [fast-promote-denied-after-delete](bugs/fast-promote-denied-after-delete.md) | A granted promote from a fast clock got a 404 after a deletion |
| [five-rebooted-members-stay-stuck](bugs/five-rebooted-members-stay-stuck.md) | The simulator took a backup from before a refill for a fifth member |
| [flapping-holds-lone-death](bugs/flapping-holds-lone-death.md) | A lone death was held while another zone's uplink flapped |
| [flapping-starves-repair](bugs/flapping-starves-repair.md) | Links that flapped in one zone stopped repair in another |
| [forbidden-shows-stale-record](bugs/forbidden-shows-stale-record.md) | A `forbidden` answer showed an old record |
| [forbidden-write-applied-by-retry](bugs/forbidden-write-applied-by-retry.md) | A keyed write that was forbidden was applied by a later try |
| [forecast-counts-hung-disk](bugs/forecast-counts-hung-disk.md) | `what-if` and `rollout` counted a node whose disk hangs as a voter |
| [forecast-counts-quarantined-replica](bugs/forecast-counts-quarantined-replica.md) | `what-if` and `rollout` counted a quarantined replica as a voter |
| [forgotten-refusal-is-granted](bugs/forgotten-refusal-is-granted.md) | A refused keyed attach can be granted to a later try, after fast clocks |
| [frozen-gateway-applies-twice](bugs/frozen-gateway-applies-twice.md) | A node whose clocks stood still applied a keyed write twice |
| [full-member-hangs-agents-promote](bugs/full-member-hangs-agents-promote.md) | A full member that was behind hung an agent's failover |
| [full-shard-blocks-bar](bugs/full-shard-blocks-bar.md) | A full shard kept a server from being barred |
| [half-deleted-blocks-safe](bugs/half-deleted-blocks-safe.md) | Deletions that stopped halfway blocked every rollout |
| [handshakes-share-a-thread](bugs/handshakes-share-a-thread.md) | TLS handshakes shared the gateway's one thread |
| [harmless-404-after-refusal](bugs/harmless-404-after-refusal.md) | One key got a 409 and then a 404 |
| [held-nodes-gather-a-majority](bugs/held-nodes-gather-a-majority.md) | A short pause put cells' majorities on the nodes that a rollout then stopped |
| [hint-hides-moved-cell](bugs/hint-hides-moved-cell.md) | A former member with a failed disk hid a moved cell |
| [hoarded-tickets-hold-off-writer](bugs/hoarded-tickets-hold-off-writer.md) | A reader that hoards tickets could hold off a writer |
| [init-again-adds-removed-server](bugs/init-again-adds-removed-server.md) | A repeated `init` brought a removed server back |
| [keyed-404-without-fence](bugs/keyed-404-without-fence.md) | An operator's keyed write got a 404 whose fence had failed |
| [keyed-attach-404-not-binding](bugs/keyed-attach-404-not-binding.md) | A keyed attach's 404 did not bind its other tries |
| [keyed-create-bad-input-changes-answer](bugs/keyed-create-bad-input-changes-answer.md) | A keyed creation's answer changed between bad input and a grant |
| [keyed-create-fails-on-half-deleted](bugs/keyed-create-fails-on-half-deleted.md) | A keyed creation of a half-deleted name ended as unknown |
| [keyed-promote-fast-clock](bugs/keyed-promote-fast-clock.md) | The retry of a granted promote was refused if its key was ahead |
| [keyed-refusal-changes-reason](bugs/keyed-refusal-changes-reason.md) | A retry turned `barred` into `condition_failed` |
| [keyed-write-twice](bugs/keyed-write-twice.md) | A key from a fast clock was applied again when its time came |
| [keys-wait-ends-at-short-cut](bugs/keys-wait-ends-at-short-cut.md) | A waiting `keys` step gave up in a cut |
| [keys-wait-misses-joined-node](bugs/keys-wait-misses-joined-node.md) | A waiting `keys` step missed a node that joined |
| [keys-wait-undoes-seeds](bugs/keys-wait-undoes-seeds.md) | A waiting `keys` step wrote back an old cluster file |
| [killed-start-forgets-doubt](bugs/killed-start-forgets-doubt.md) | A start that was killed at once forgot that its folder was restored |
| [known-server-refused-after-promote](bugs/known-server-refused-after-promote.md) | The attach after a failover was refused a server that exists |
| [large-open-vote-stalls-promote](bugs/large-open-vote-stalls-promote.md) | The open vote of an oversized write held up a promote |
| [late-node-reorders-actions](bugs/late-node-reorders-actions.md) | A late node put two actions in the wrong order |
| [late-reboot-loses-its-hold](bugs/late-reboot-loses-its-hold.md) | A rollout frees nodes whose reboot it has asked for, but not seen |
| [list-misses-moving-volume](bugs/list-misses-moving-volume.md) | A complete list lacked a moving volume |
| [list-passes-over-unreadable-row](bugs/list-passes-over-unreadable-row.md) | A list passed over a replica that it could not read |
| [load-hides-moved-cell](bugs/load-hides-moved-cell.md) | Load on other nodes hid a moved cell |
| [locations-not-rewritten](bugs/locations-not-rewritten.md) | A deleted locations file was not written again |
| [locations-not-saved](bugs/locations-not-saved.md) | The locations were not saved at close, after a failed save, or after a move |
| [lone-death-held-beside-silent-rack](bugs/lone-death-held-beside-silent-rack.md) | One death in a rack of two was held as an outage while another rack was silent |
| [long-name-gets-no-credential](bugs/long-name-gets-no-credential.md) | A long name that is not ASCII got no credential |
| [loser-hangs-with-four-members](bugs/loser-hangs-with-four-members.md) | The loser's keyed promote got no answer from four members, one of them restarted |
| [lost-mark-grants-refused-promote](bugs/lost-mark-grants-refused-promote.md) | A promote that was refused as early was granted once its mark was gone |
| [lost-output-exits-0](bugs/lost-output-exits-0.md) | Commands exited with 0 when their output was lost |
| [merged-marks-stop-promote](bugs/merged-marks-stop-promote.md) | Merged marks stopped a promote that was never refused |
| [mount-guard-misses-symlink](bugs/mount-guard-misses-symlink.md) | The guard against an unmounted disk missed a mount point with a link in it |
| [mount-guard-refuses-subvolume](bugs/mount-guard-refuses-subvolume.md) | The guard against an unmounted disk refused a mounted subvolume |
| [move-stuck-after-heal](bugs/move-stuck-after-heal.md) | A moving cell stayed dead for ten minutes after a cut |
| [moved-volume-not-found](bugs/moved-volume-not-found.md) | A move was forgotten when all who knew of it restarted |
| [moving-shard-waits-for-heal](bugs/moving-shard-waits-for-heal.md) | A catalog shard whose move was cut took no writes |
| [name-with-two-addresses](bugs/name-with-two-addresses.md) | A host name with two addresses took a healthy cluster down |
| [new-location-is-dead-end](bugs/new-location-is-dead-end.md) | A moving cell's new location was a dead end |
| [new-watch-told-live-volume-deleted](bugs/new-watch-told-live-volume-deleted.md) | A new watch was told that a live volume was deleted |
| [no-slack-waits-for-slow-spare](bugs/no-slack-waits-for-slow-spare.md) | A cell with no slack waited for a slow spare |
| [not-applied-try-left-a-receipt](bugs/not-applied-try-left-a-receipt.md) | A try that was called not applied had left its refusal |
| [notice-swept-when-majority-returns](bugs/notice-swept-when-majority-returns.md) | A second rollout swept away a notice that was in force |
| [null-argument-stops-client](bugs/null-argument-stops-client.md) | One null argument stopped the whole client |
| [old-command-revocation-loses](bugs/old-command-revocation-loses.md) | A revocation by a command of 0.5.0 lost to an earlier one |
| [old-copy-voids-real-folder](bugs/old-copy-voids-real-folder.md) | One start on an old copy voided the real folder |
| [old-creator-reuses-epochs-after-restore](bugs/old-creator-reuses-epochs-after-restore.md) | A creator of 0.5.0 that missed a restore gave a lost name its old epochs |
| [old-remove-fails-on-new-nodes](bugs/old-remove-fails-on-new-nodes.md) | `remove` of 0.5.0 reported a failure against nodes of 0.6.0 |
| [once-a-copy-refuses-vouch](bugs/once-a-copy-refuses-vouch.md) | A node that was once a copy refused a plain vouch for ever |
| [one-address-drops-large-packets](bugs/one-address-drops-large-packets.md) | An address that drops only large packets stayed in use |
| [one-cell-stays-queued](bugs/one-cell-stays-queued.md) | One cell stayed short of a member with all nodes up |
| [one-slow-node-blocks-recover-catalog](bugs/one-slow-node-blocks-recover-catalog.md) | One node with a slow disk kept `recover catalog` from ending |
| [one-slow-node-fails-creations](bugs/one-slow-node-fails-creations.md) | One node with a slow disk made creations fail |
| [other-404s-stop-keyed-create](bugs/other-404s-stop-keyed-create.md) | Writes to other missing names made a keyed creation `forgotten` |
| [outsider-stuck-on-deferred-attach](bugs/outsider-stuck-on-deferred-attach.md) | A credential with no copy got no answer behind a deferred attach |
| [outsiders-promote-never-answered](bugs/outsiders-promote-never-answered.md) | The promote of a server with no copy was never answered |
| [overlapping-restores-shut-out-old-creators](bugs/overlapping-restores-shut-out-old-creators.md) | After overlapping restores, 0.5.0 could not create volumes |
| [overwritten-segment-unnoticed](bugs/overwritten-segment-unnoticed.md) | A segment that was overwritten in place went unnoticed |
| [own-stand-in-attached](bugs/own-stand-in-attached.md) | A primary could attach its own stand-in |
| [paused-gateway-applies-twice](bugs/paused-gateway-applies-twice.md) | A paused node applied a keyed write twice |
| [promote-overtakes-own-write](bugs/promote-overtakes-own-write.md) | A promote overtook the write that its thread had just made |
| [promote-stuck-on-unprovable-vote](bugs/promote-stuck-on-unprovable-vote.md) | A promote stuck in its second phase |
| [promoted-cell-leaves-its-rack](bugs/promoted-cell-leaves-its-rack.md) | A well-placed cell that awaited an attach gave up its own rack's majority |
| [python-sample-confirms-short-write](bugs/python-sample-confirms-short-write.md) | The Python sample confirmed a block that a full disk took only half of |
| [python-sample-hint-delays-promote](bugs/python-sample-hint-delays-promote.md) | In the Python sample, a hint for other work held up a promote |
| [reader-needs-members-to-meet](bugs/reader-needs-members-to-meet.md) | A reader can need the members to reach each other |
| [reboot-loop-voids-good-disks](bugs/reboot-loop-voids-good-disks.md) | Members that rebooted 64 times voided their own seats |
| [rebooted-members-defer-attaches](bugs/rebooted-members-defer-attaches.md) | Rebooted members deferred attaches until they reached three nodes |
| [reboots-silence-vouch-alert](bugs/reboots-silence-vouch-alert.md) | After four reboots, waiting cells left the metric |
| [recalled-refusal-shows-old-record](bugs/recalled-refusal-shows-old-record.md) | A retried refusal showed an outdated record |
| [recover-bars-unbarred-server-again](bugs/recover-bars-unbarred-server-again.md) | `recover` with a backup of 0.5.0 barred a healthy server again |
| [recover-ignores-newer-backup](bugs/recover-ignores-newer-backup.md) | `recover` brought back a deleted volume in place of the backup's newer one |
| [recover-outgrows-shard](bugs/recover-outgrows-shard.md) | `recover` sealed the volumes of a full shard, and could not bring them back |
| [recover-prefers-losing-vote-to-backup](bugs/recover-prefers-losing-vote-to-backup.md) | `recover` preferred a vote that lost to the backup's granted record |
| [recover-tie-goes-to-killed-restore](bugs/recover-tie-goes-to-killed-restore.md) | `recover catalog` gave written volumes to the cells of a killed `restore` |
| [refusal-turns-into-404](bugs/refusal-turns-into-404.md) | A refusal of a server with no copy turned into a 404 |
| [refused-attach-applies-later](bugs/refused-attach-applies-later.md) | An attach took effect after its repeat was refused |
| [refused-keyed-promote-granted-later](bugs/refused-keyed-promote-granted-later.md) | A refused keyed promote was granted to a later try |
| [rejected-callback-loses-future](bugs/rejected-callback-loses-future.md) | A future never completed if its executor rejected the task |
| [removal-revokes-too-little](bugs/removal-revokes-too-little.md) | After a restore from files, a removal left the server's credential working |
| [remove-counts-copies](bugs/remove-counts-copies.md) | `remove --lost` counted copied folders as survivors |
| [remove-counts-more-than-exist](bugs/remove-counts-more-than-exist.md) | `remove --lost` reported more lost volumes than there were |
| [remove-counts-wiped-node](bugs/remove-counts-wiped-node.md) | `remove --lost` counted a wiped node as a survivor |
| [remove-server-races-attach](bugs/remove-server-races-attach.md) | A removed server became a secondary |
| [remove-takes-full-node](bugs/remove-takes-full-node.md) | `remove` took a node that held all its seats |
| [removed-node-lets-barred-server-in](bugs/removed-node-lets-barred-server-in.md) | A removed node that still ran let a barred server in |
| [removed-server-token](bugs/removed-server-token.md) | A revoked token worked at a node that had missed the revocation |
| [renewed-member-defers-attach-after-bar](bugs/renewed-member-defers-attach-after-bar.md) | After a bar that missed three nodes, attaches hung beside a renewed member |
| [repair-misses-brief-quorums](bugs/repair-misses-brief-quorums.md) | A drain or a hold kept a lost seat from being mended |
| [repair-waits-out-storm](bugs/repair-waits-out-storm.md) | A dead node's seats took 13 s in a storm |
| [repeated-bars-outrun-clock](bugs/repeated-bars-outrun-clock.md) | Repeated bars ran ahead of the clock |
| [repeated-header-adds-server](bugs/repeated-header-adds-server.md) | A repeated header row was added as a server |
| [replaced-segment-unnoticed](bugs/replaced-segment-unnoticed.md) | A backup unpacked over running nodes went unnoticed |
| [reply-source-pins-dead-address](bugs/reply-source-pins-dead-address.md) | A reply's source pinned a node to an address that was cut |
| [restart-believes-clock-jump](bugs/restart-believes-clock-jump.md) | A restarted node believed a jump of the clocks at once |
| [restart-forgets-reboot](bugs/restart-forgets-reboot.md) | A witness that restarted denied that it had rebooted |
| [restart-revives-abandoned-cells](bugs/restart-revives-abandoned-cells.md) | A restart made abandoned cells count again |
| [restarted-agent-gives-up-keyed-write](bugs/restarted-agent-gives-up-keyed-write.md) | A process that started in a cut gave up on keyed writes early |
| [restarted-node-forgets-its-cells](bugs/restarted-node-forgets-its-cells.md) | A node that restarted behind a cut could not find its own cells |
| [restore-adds-server-removed-during-backup](bugs/restore-adds-server-removed-during-backup.md) | `restore` added a server that was removed during the backup |
| [restore-brings-back-removed-server](bugs/restore-brings-back-removed-server.md) | `restore` brought a removed server back |
| [restore-doubles-epochs](bugs/restore-doubles-epochs.md) | Overlapping restores doubled the epoch, and a later one took it down |
| [restore-exits-2-after-barring](bugs/restore-exits-2-after-barring.md) | `restore` exited 2 after it had changed the cluster |
| [restore-hides-stand-in](bugs/restore-hides-stand-in.md) | `restore` gave a volume a stand-in, and did not say so |
| [restore-ignores-plans-last-epoch](bugs/restore-ignores-plans-last-epoch.md) | `restore` passed a volume that its plan showed to reuse epochs |
| [restore-keeps-older-unbar](bugs/restore-keeps-older-unbar.md) | `restore` and `recover` dropped a backup's bars and revocations |
| [restore-keeps-stand-in-unsaid](bugs/restore-keeps-stand-in-unsaid.md) | `restore` brought back a stand-in and did not say so |
| [restore-passes-early-twin](bugs/restore-passes-early-twin.md) | `restore` exited with 0 for an early volume that lacked the backup's keys, or contradicted the plan |
| [restore-refuses-its-own-plan](bugs/restore-refuses-its-own-plan.md) | `restore` refused a plan that it had written |
| [restore-rerun-omits-no-copy](bugs/restore-rerun-omits-no-copy.md) | A second `restore` did not say which volumes have no copy |
| [restore-revokes-new-credentials](bugs/restore-revokes-new-credentials.md) | A restore revoked the new cluster's credentials |
| [restore-skips-half-deleted](bugs/restore-skips-half-deleted.md) | `restore` and `create` said that a deleted volume exists |
| [restore-skips-plan-rows](bugs/restore-skips-plan-rows.md) | `restore` skipped rows of its plan, and exited 0 |
| [restore-under-running-node-is-trusted](bugs/restore-under-running-node-is-trusted.md) | A restore under a running node, and a crash just after it, left an old folder that was trusted |
| [restore-under-slow-clock](bugs/restore-under-slow-clock.md) | A restore in place went unnoticed after the clock was set back |
| [retire-takes-silence-for-no-tokens](bugs/retire-takes-silence-for-no-tokens.md) | `keys retire` took a node's silence to mean no old tokens |
| [retry-changes-answer](bugs/retry-changes-answer.md) | A keyed retry got another answer than the first |
| [returning-disk-lacks-bar](bugs/returning-disk-lacks-bar.md) | A disk that was away while its node saved a bar let the server in |
| [reused-name-old-pair-acknowledges](bugs/reused-name-old-pair-acknowledges.md) | A deleted volume's pair served the next volume of that name |
| [revocation-undone-by-older-one](bugs/revocation-undone-by-older-one.md) | An earlier revocation undid a later one |
| [revoke-unconfirmed-with-three-silent](bugs/revoke-unconfirmed-with-three-silent.md) | A revocation left no notices beside three silent nodes |
| [revoked-promote-lands-later](bugs/revoked-promote-lands-later.md) | A promote that was sent after a confirmed revocation took effect later |
| [revoked-token-blocks-retire](bugs/revoked-token-blocks-retire.md) | A revoked token held up `keys retire` |
| [revoked-watch-goes-on](bugs/revoked-watch-goes-on.md) | A watch outlived the revocation of its credential or token |
| [rival-promotes-livelock-after-reboot](bugs/rival-promotes-livelock-after-reboot.md) | Rival promotes outbid each other until both timed out |
| [running-agent-ignores-credentials-removals](bugs/running-agent-ignores-credentials-removals.md) | A running agent took a new credential, but not its list of removed nodes |
| [running-client-needs-first-seeds](bugs/running-client-needs-first-seeds.md) | A running client could not create or bar once its first seeds were gone |
| [sample-confirms-torn-block-after-restart](bugs/sample-confirms-torn-block-after-restart.md) | The Java sample confirmed a torn block after a restart |
| [sample-read-taken-back-after-kill](bugs/sample-read-taken-back-after-kill.md) | The samples showed data that a failover took back |
| [sample-servers-block-each-other](bugs/sample-servers-block-each-other.md) | Two sample servers blocked each other |
| [sealed-cell-loses-to-older-unclaimed](bugs/sealed-cell-loses-to-older-unclaimed.md) | After a second loss, `recover catalog` gave names to older cells of a killed `restore` |
| [second-power-cut-stalls-six-members](bugs/second-power-cut-stalls-six-members.md) | Six members did not commit after a slow return and a second reboot |
| [seeds-locks-nodes-out-of-file](bugs/seeds-locks-nodes-out-of-file.md) | `seeds` took the group's access from the cluster file |
| [server-404-turns-into-409](bugs/server-404-turns-into-409.md) | A server's 404 turns into a refusal once the name is used again |
| [server-token-fences-catalog](bugs/server-token-fences-catalog.md) | A server's token could keep a name from being created |
| [shedding-gives-machine-majority](bugs/shedding-gives-machine-majority.md) | Seats that left full nodes gave one machine a majority |
| [shorter-credential-ignored](bugs/shorter-credential-ignored.md) | An agent ignored a credential that expires sooner |
| [silent-node-blocks-bar](bugs/silent-node-blocks-bar.md) | One silent node kept `bar` from succeeding |
| [silent-step-takes-no-fence](bugs/silent-step-takes-no-fence.md) | A step for nodes that were down stopped no other rollout |
| [simulator-vouches-for-restored-disk](bugs/simulator-vouches-for-restored-disk.md) | The simulator's operator vouched for a restored disk |
| [skipped-epoch-404-then-granted](bugs/skipped-epoch-404-then-granted.md) | A 404 for the epoch between two volumes did not hold |
| [slack-check-believes-one-member](bugs/slack-check-believes-one-member.md) | A stop's slack rested on one member's row |
| [slow-link-never-finds-moved-cell](bugs/slow-link-never-finds-moved-cell.md) | Behind a slow link, a client never found a moved cell |
| [slow-links-defer-attaches](bugs/slow-links-defer-attaches.md) | Over slow links, rebooted members never voted for an attach |
| [slow-member-delays-resends](bugs/slow-member-delays-resends.md) | One slow member delayed the resends to the healthy ones |
| [slow-names-hold-up-good-ones](bugs/slow-names-hold-up-good-ones.md) | Slow host names held up the good ones after a restart |
| [slow-wiped-rack-heals-late](bugs/slow-wiped-rack-heals-late.md) | A wiped rack of slow nodes could take over 5 minutes to heal |
| [stale-drain-undoes-removal](bugs/stale-drain-undoes-removal.md) | `drain` or `undrain` brought a removed node back |
| [stale-mark-voids-good-disks](bugs/stale-mark-voids-good-disks.md) | A stale mark voided a good log |
| [stale-name-promote-needs-shard-quorum](bugs/stale-name-promote-needs-shard-quorum.md) | One who knew a deleted volume needed the shard's quorum to find the next |
| [stale-roster-issues-revoked](bugs/stale-roster-issues-revoked.md) | A credential was issued that had already been revoked |
| [stale-shard-rows](bugs/stale-shard-rows.md) | A node that missed a shard's whole move kept its seat for good |
| [stale-shortage-refuses-growth](bugs/stale-shortage-refuses-growth.md) | Callers said `full` for up to 10 s after the members had room |
| [stalled-note-makes-copy](bugs/stalled-note-makes-copy.md) | A stall while a note was made left a false sign of a copy |
| [stalling-minority-counts-as-widespread](bugs/stalling-minority-counts-as-widespread.md) | Two or three stalling nodes made a client hold back its ordinary work |
| [stalling-node-overloads-client](bugs/stalling-node-overloads-client.md) | One stalling node made a client hold back and refuse its ordinary work |
| [stand-in-counted-as-other-copy](bugs/stand-in-counted-as-other-copy.md) | After an interrupted `unbar`, a sole copy was counted as handed to its other copy |
| [standing-vouch-shared-machines](bugs/standing-vouch-shared-machines.md) | The standing vouch did not apply to four members on two machines |
| [stopped-back-reopens-record](bugs/stopped-back-reopens-record.md) | A `rollout --back` that took no step reopened a finished rollout |
| [storm-repair-slows-clients](bugs/storm-repair-slows-clients.md) | The repair of two deaths in a storm slows clients too much |
| [stranger-spoils-keys](bugs/stranger-spoils-keys.md) | Any server's token could stop another volume's keyed writes |
| [survivors-never-compare-rosters](bugs/survivors-never-compare-rosters.md) | Four rebooted members waited by chance for the standing vouch |
| [take-over-forgets-volume](bugs/take-over-forgets-volume.md) | Two recoveries forgot a volume, and an epoch got two primaries |
| [thread-limit-kills-agent](bugs/thread-limit-kills-agent.md) | Two seconds at a thread limit left an agent dead, but running |
| [timed-out-unbar-undoes-later-bar](bugs/timed-out-unbar-undoes-later-bar.md) | An `unbar` that had timed out ran on, and undid a later `bar` |
| [unannounced-fast-unbar-undoes-bar](bugs/unannounced-fast-unbar-undoes-bar.md) | An `unbar` that stalled while it announced itself undid a later bar |
| [unclaimed-cells-make-what-if-unsafe](bugs/unclaimed-cells-make-what-if-unsafe.md) | After an interrupted `restore`, `what-if` called a harmless stop unsafe |
| [unheard-node-defeats-bar](bugs/unheard-node-defeats-bar.md) | A node that nobody had heard of got a barred server attached |
| [unmounted-disk-passes-for-wiped](bugs/unmounted-disk-passes-for-wiped.md) | A disk that was mounted by hand, and was missing after a reboot, passed for wiped |
| [unread-http2-answers-fill-heap](bugs/unread-http2-answers-fill-heap.md) | Unread HTTP/2 answers filled a node's heap |
| [unread-output](bugs/unread-output.md) | A node froze when its JVM's output was not read |
| [unreadable-locations-never-replaced](bugs/unreadable-locations-never-replaced.md) | A locations file that could not be read was never replaced |
| [up-breaks-on-reused-address](bugs/up-breaks-on-reused-address.md) | `up` and `down` failed after a successor took an address |
| [up-returns-before-api](bugs/up-returns-before-api.md) | `up` printed an address that did not serve yet |
| [up-says-ok-unfounded](bugs/up-says-ok-unfounded.md) | `up` exited 0 on a cluster that was never founded |
| [upgrade-hold-misses-risen-level](bugs/upgrade-hold-misses-risen-level.md) | `upgrade hold` said that nodes could go back after the level had risen |
| [upgrade-refuses-log-without-store-id](bugs/upgrade-refuses-log-without-store-id.md) | A whole log of 0.5.0 that lacked `store.id` could not be opened after a reboot |
| [upgrade-rollout-blocks-itself](bugs/upgrade-rollout-blocks-itself.md) | An upgrade's own restarts blocked its rollout, and the way back |
| [upgrade-turns-no-such-server-into-barred](bugs/upgrade-turns-no-such-server-into-barred.md) | During an upgrade, a keyed `no_such_server` was retried as `barred` |
| [veto-hits-wrong-promote](bugs/veto-hits-wrong-promote.md) | A sound promote was refused for another caller's veto |
| [waiting-cells-starve-repair](bugs/waiting-cells-starve-repair.md) | Cells that waited for a slow spare starved the repair of others |
| [waiting-zone-counts-as-healthy](bugs/waiting-zone-counts-as-healthy.md) | The metrics counted the cells of a zone that cast no vote as healthy |
| [watch-listener-deadlocks-in-a-wave](bugs/watch-listener-deadlocks-in-a-wave.md) | A listener that waited for a read hung every future in the JVM |
| [way-back-takes-new-folder-for-copy](bugs/way-back-takes-new-folder-for-copy.md) | Release 0.4.0 took a folder that a later one had made for a copy |
| [what-if-believes-lone-vote](bugs/what-if-believes-lone-vote.md) | `what-if` believed one member's vote for an attach |
| [what-if-counts-barred-copy](bugs/what-if-counts-barred-copy.md) | `what-if` counted a barred server's copy as one to fail over to |
| [what-if-counts-wiped-node](bugs/what-if-counts-wiped-node.md) | `what-if` counted a wiped node as a voter |
| [what-if-misses-sole-copy](bugs/what-if-misses-sole-copy.md) | `what-if` called it safe to stop a volume's only copy |
| [whole-outlives-blocks](bugs/whole-outlives-blocks.md) | A copy's mark of being whole outlived its blocks |
| [wiped-full-node-keeps-cells-short](bugs/wiped-full-node-keeps-cells-short.md) | A wiped node with too little room kept its cells short |
| [wiped-member-ends-proxy-write](bugs/wiped-member-ends-proxy-write.md) | One wiped member turned a deposed server's refusal into `unknown` |
| [wiped-rack-gives-another-a-majority](bugs/wiped-rack-gives-another-a-majority.md) | A rack that returned wiped left another with a majority |
| [wiped-recruit-is-attached](bugs/wiped-recruit-is-attached.md) | The manual's re-mirroring attached a wiped server |
| [wiped-server-unfences-old-primary](bugs/wiped-server-unfences-old-primary.md) | A wiped server let a deposed primary serve again |
| [writer-starves-create](bugs/writer-starves-create.md) | Writes to a missing name made its creation fail |
| [writer-starves-promote](bugs/writer-starves-promote.md) | A near writer starved a far promote or attach |
| [writer-starves-takeover](bugs/writer-starves-takeover.md) | A busy primary held off its own failover |
| [writes-lose-their-order](bugs/writes-lose-their-order.md) | One client's writes were applied out of order |
