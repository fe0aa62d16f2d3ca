# The open bugs in full

The [known issues](../docs/known-issues.md) had grown to 4,000 words, and were cut to what a user needs. This is that page at ce9ad3f3, with each exact trigger and figure. It is not kept up, so some of these may be fixed.

## Lost or wrong blocks of supervised volumes

These break the [supervisor's promises](../docs/supervisor.md#what-it-promises). Bar a server before you start it on a disk image.

| trigger | effect | test |
| --- | --- | --- |
| A server starts, unbarred, on a disk image that was taken amid writes, in the last 2 s or so before both servers died | [No count exposes it](bugs/image-amid-last-writes.md). It can serve old blocks. The good copy is replaced, and [stays in the trash](../docs/copies.md#the-trash) for a day | `EvidenceTest` |
| Both servers die, and one starts, unbarred, on a disk image from while it had yet to learn of an attach or an `unbar` | It [can serve old blocks](bugs/image-from-between-epochs.md). The good copy is replaced, and stays in the trash for a day | `EvidenceTest` |
| A volume is restored or recovered by claims while its primary is on a disk image that is newer than the backup, and the claims were gathered within 10 s of the last write | It counts as proven, and [serves old blocks](bugs/proven-restore-serves-old-image.md). The secondary keeps its newer ones | `ClaimsTest` asserts it |
| A volume is deleted under a running guest, its name is used again, and `connect` starts at the same address in a container with its own `/dev/shm` | A guest that reconnects [reaches the new volume](safe-blocks.md#what-has-no-default-cure), unless its export names the first epoch | `outside/container-forgets-ports-volume` |
| A guest is cut off and still runs, and `writers` still names its host. Another starts while the primary cannot reach Tidepool, and that primary dies before it can. Or the volume's keys are full. Or the first guest is paused, or its `connect` restarts and the second comes to the same address | The first guest's [held write can land](held-connections.md#the-limit) over the second's | The model `tenure`, with `SERVES_UNRECORDED` |

## Wrong answers and lost data

Restoring several nodes from disk snapshots, or vouching for an old disk, can also give an epoch two primaries. [What Tidepool assumes](../docs/assumptions.md) says how to avoid that.

| trigger | effect | test |
| --- | --- | --- |
| Disks die faster than repair replaces them, above all on machines that are short of CPU | A cell that loses four disks is lost. Six real runs of two minutes on starved cores [left 0, 0, 0, 1, 2 and 666 of 20,000 volumes unread](refill-on-starved-cores.md#what-is-still-lost). Their nodes could raise their own priority, as the systemd unit allows. Without that, expect more. Runs of one build differ tenfold. Earlier builds [lost up to 16,623](chaos-losses.md). It also happened with [wipes 2 s apart](wipes-in-a-row.md#limits) among 12 nodes on two busy cores. On full simulated cores, five deaths 2.5 s apart lose up to 5% of the cells, deaths 3.3 s apart lost 1 to 29 of 4,000 on 5 of 16 seeds, and deaths 4 s apart lost none on 8 seeds | `CrowdingTest` |
| In a cell that is not anchored, a swap is left half voted while members refill, and before repair acts four members have voted for it, are wiped or stay dead for 10 minutes. Or three members are away, and the swap's newcomers die unnoticed | The swap is finished, which [ends the fills and can end the cell](bugs/stale-swap-ends-fills.md). Swaps ended 0, 0 and 8 cells in [three earlier runs](starved-cores.md#after-members-ask-before-they-vote). A cell of [a later one](refill-on-starved-cores.md#what-is-still-lost) ended so too, though it may have been anchored | `RefillTest`, for the first |
| A program of 0.7.0 once deleted a name and used it again, and its catalog shard was rebuilt. An HTTP or gRPC watch then gives an epoch of the deleted volume | It gets the new volume's record. [No rule can tell](bugs/api-watch-misses-deletion.md) the two volumes apart | `WatchTest` |

## Security

| trigger | effect | test |
| --- | --- | --- |
| A node's machine is paused while a token expires, and the node is then cut off | It shows that token its monitoring pages by its own time, until it hears the others | `AccessTest` asserts that a node that is cut off shows its pages |
| A machine has four seats of a cell, as in a cluster of two machines. It is paused while a token expires, and hears no other machine as it resumes | It [takes that token](bugs/paused-half-takes-expired-token.md) until it hears one | `guards/paused-half-takes-expired-token` |
| A node starts on an old disk after a monitor's token was revoked, and hears only nodes on old or empty disks | They show that token their monitoring pages | `TokenCheckTest` |
| Most of the up to 64 nodes that a gateway asks lack a revocation, as originals of clones or on old disks | A revoked token [passes](bugs/originals-pass-revoked-token.md) a call that names no volume | `SmallClusterTokenTest` |
| A credential of 30 days or more is stolen | The thief can renew it until it is revoked, or for a year past its first expiry | `AgentCredentialTest`. `RenewalLimitTest` asserts the end |
| The clocks jump while most nodes are off | [Expiry](../docs/credentials.md#revocation-and-expiry) goes by the new time at once | `ExpiryClockTest` |

## Failovers that wait

| trigger | effect | test |
| --- | --- | --- |
| A cell has only four members left, and one has rebooted | The cell waits for a fifth member or a `vouch`, though its servers reach a majority | `RebootTest` |
| Two of a cell's five remaining members, or three of six, lost their network just before their power. One fewer is enough if another member has rebooted | The cell waits likewise. If its other members were wiped, only a `vouch` helps, though all nodes are up | `RebootTest` |
| A node is repaired while a rack's last node is paused, or answers nothing for 1.6 s | Another rack can get a majority of a cell. In the rack or zone of a volume's only copy, that lasts until about 10 s after the attach. If the rack dies before then, the failover hangs | `NeglectTest` asserts it |
| A secondary can send but not receive, and promotes before the primary does | The promote can be granted, and nobody serves until the cut ends | `SoundCallersTest` |
| A quorum needs a member whose rows are far over its heap's capacity, and that has missed a write that grew the volume | The member [cannot catch up](bugs/heapless-member-counts-as-healthy.md). Attaches and repair wait, and in the end failovers do | `FullNodesTest` |
| In a cell that is not anchored, a half-voted swap would end a refill, its newcomers are dead or cut off from the members, and the way round it needs members that are absent | The cell [answers nothing](../docs/repair.md#a-swap-that-was-left-half-voted) until they return, or for 10 minutes, though a caller reaches a majority. On the small side of a cut it [waits until the cut ends](bugs/harmless-swap-holds-up-failover.md). `status` shows only the missing members | `RefillTest` asserts the wait |
| All seven members were replaced and fell silent since the client's last look-up. Those are 35 s apart at first, and later 10 minutes | A promote [takes about 800 ms](interfaces.md#an-agent-that-missed-a-move), unless the cell has moved to the client's `--zone` | `DiscoveryTest` |
| The nodes have just lost each other, or the caller cannot reach the anchor | A request waits up to about half a second, until the silence shows | `SoundCallersTest`, `MissedRevocationTest` |

## While the nodes cannot reach each other

Callers then [ferry](../docs/protocol.md#the-ferry) the members' messages. [The journal](members-lead.md#what-is-worse) has the causes of these.

| trigger | effect | test |
| --- | --- | --- |
| The caller is far away | Each phase takes two of its round trips. Beside a busy primary a promote takes about nine, and can [starve](bugs/split-starves-far-promote.md) from 1 s away | `SplitRivalsTest` |
| The same, and the far caller dies amid its promote | Writers can wait for about 6 s, even if that caller was only 400 ms away | `SplitRivalsTest` |
| None of those in reach knows that a swap was decided | The cell answers nothing, unless the caller reaches four of the old seats | `ProvenWritesTest` |
| Up to 5% of all datagrams are lost, or a member has just died or been wiped | Calls take seconds, and [one in a thousand](promise-check-leaders.md#the-second-check) ends as `overloaded` after 10 s, promotes too | `testing/faults/record`, in its ragged run |

## After a zone's power cut

| trigger | effect | test |
| --- | --- | --- |
| A zone loses power on a fleet of [498 small machines](benchmarks-to-0.9.0.md#on-498-machines) | It had not healed five minutes later. Writes failed for over a minute, nodes of seven machines were [taken for dead at times](half-fleet-causes.md#the-zones-return), and 947 cells still counted as having no quorum. Most were waiting for a `vouch`. By estimate, about seven had four members on dead or wiped machines | None: seen only at that size. A simulated cluster of 540 nodes [healed in three minutes](zone-heals.md) |
| The zone has slow links, full cores or very large nodes | Links that carry under about 700 datagrams a second for three nodes can [stay full](rejoining.md#with-the-fleets-number-of-peers), and writes then fail. On full cores, writes can fail for 25 s and cells [count as short of members](small-fleet.md#why-the-zones-return-failed) for 50 s. Nodes of 390,000 seats take 40 s to rejoin | Only benchmarks |
| The cores are full, and one machine is twice as slow as the rest | Its nodes can stay suspect for over a minute, and repair can [keep it swamped](bugs/slow-machine-stays-swamped.md) for over ten. A cell that has a member there, and has lost another, can fail its requests meanwhile | `ZoneRebootTest` |
| Nodes report queues while they mend or refill cells | A client with a light load limits itself to one round at a time, and refuses most of its writes as overloaded, with hints of up to half a second. Not holding it back cost cells in simulation | `OverloadTest` |

## Other requests that wait

| trigger | effect | test |
| --- | --- | --- |
| Every member in reach may have missed a bar or has a new seat, and too few nodes are in reach to [check for bars](rules-in-full.md#bars) | An attach waits. Here and in the next row, a rebooted member's seat counts as new if its cell has since changed members | `MissedBarTest` |
| Among equally few nodes, a call with a token names no existing volume, as in a list. Or its quorum needs a member with a new seat or a bar's notice | The call gets `no_majority`. Agents, Java clients and the command line are not affected | `SmallClusterTokenTest` |
| A node is paused, and an image of its disk runs at its address while a server is barred. The original wakes, votes for that server's attach, and rejoins | The cell [needs a quorum without that node](lives.md#settling-a-bar), and without any that has fetched its vote in a rejoin. If none is left, `unbar` frees it | `CountingLivesTest` asserts it |
| An attach needs a member that has just joined or was wiped | It waits until four nodes know of that member | `RosterTest` asserts it |
| One of a few machines starts with a clock that is days ahead | For a moment, [a good token can be refused](bugs/one-fast-node-refuses-good-token.md) as expired | `guards/one-fast-node-refuses-good-token` |
| A rack returns after a full-size storm | The p99 of its checks can [reach 1.1 s](time-through-leaders.md#after-the-work-on-pauses-and-naps). They wait in a queue beside repair | None: `bench/run` |
| One 32-core machine plays a zone's death or `stale-drain`, or a storm on 126 nodes | Some attaches, checks and reads [go unanswered](benchmarks-to-0.9.0.md#its-other-cases) in their 10 s, and promotes take over 1 s | None: `bench/run` |
| A member answers pings, but loses large datagrams | Each call that it leads [waits a second](promise-check-leaders.md#the-second-check), and three if the next member is alike | `testing/faults/record/all.sh`, in its run `single` |
| The nodes have just found each other again, and three members die | [One read in 18,000 calls](promise-check-leaders.md) ended as `overloaded` after 3 s. The cause is not known | None: `testing/faults/record/all.sh` showed it once |

## Requests that end as unknown

| trigger | effect | test |
| --- | --- | --- |
| A barred secondary sends its first promote. Or a promote names an epoch that is still to come, while its client has another write of that volume under way | The promote ends as unknown. The client's next promote is answered | `BarTest`, `DeferredAttachTest` |
| A transaction with a key reads over 120 bytes, and later ones read much too. Or over 16 of a node's volumes take thousands of writes | The result is [forgotten](bugs/large-reads-wipe-receipts.md) before 64 more writes on disk, or 8,000 in memory | `KeyedWriteTest`, for the first |
| A volume takes a request key from a fast clock, and is then deleted with a timeout under 2 s | For up to 2 s, requests with a key for that name can [end as `forgotten`](bugs/slightly-fast-key-fails-others-writes.md) | `KeyedRequestsTest` |
| A promote finds no majority. Or a write that follows another answer of its cell within 250 ms finds none, or finds that a member has just become full | It ends as `unknown` and not as `not_applied`, since it is sent with [no question](switch-to-leaders.md#unknown-where-080-said-not-applied) before it | `CellStoriesTest` |

## Supervised volumes

| trigger | effect | test |
| --- | --- | --- |
| A host is cut off in mid-request, or one request takes over 5 s to cross the network, just as a copy begins to be made or moved | The primary is fenced, so a moving volume [has one copy for seconds](bugs/half-sent-write-breaks-a-moving-pair.md). While a volume has one copy, a request that takes over a minute [may never end](bugs/slow-write-and-new-copy-never-end.md) | `pairs/half-sent-write-breaks-a-moving-pair` |
| A volume's keys were too full for `last-served`, and it is restored or recovered | It [waits for `trust-copy`](bugs/full-keys-make-any-primary-chosen.md), and the command does not say so | `EvidenceTest` asserts the wait |
| Hundreds of guests begin to write at once, on servers whose cores are full | A supervisor can miss its heartbeats, and [most pairs lose their secondary](pulses.md#what-is-left) until they are copied again. A longer `--silence` gives more room | Seen once, with `bench/supervised.py 300 --guests 300` |
| A program attaches a server to a supervised volume through the API, and the primary is down or dies before it has [undone that](safe-blocks.md#an-attach-through-the-api) | The true secondary cannot take over until it is attached again. No write is lost | `lifecycle/attach-by-hand-loses-writes` asserts the latter |

## Full or overloaded nodes

| trigger | effect | test |
| --- | --- | --- |
| A member is [full](../docs/capacity.md) | Its volumes cannot grow until its seats have moved, which begins after 30 s and never gives one machine a majority. A node that is too small gets seats back, and fills again. If another program fills the disk, the node stops voting | `FullNodesTest` |
| Faults overlap for half an hour on full cores | 2% of the calls that reached a quorum were shed or timed out, and 0.1% of such promotes. Most bars, unbars and drains did not end in time | `OverloadTest` for the calls and promotes. The rest was [seen only on real processes](promise-check.md#on-full-cores) |
| Zones, racks and links fail on a fleet of [498 small machines](benchmarks-to-0.9.0.md#on-498-machines) | 0.15% of a dead zone's promotes were not granted, and 0.2% of the writes that could reach a majority in a cut did not commit. A fifth of the commands that fetched the roster at once failed, and each copies it from a seed. All three [point to full cores](half-fleet-causes.md) | None: seen only at that size |
| During an upgrade, every quorum needs one very slow node while cells are renewed | Clients [wait for 2 to 10 s](bugs/slow-node-stays-swamped.md), and up to 6% of their calls go unanswered | `StarvationTest` |
| A storm needs more than all cores can do, as when a zone dies with all callers on the nodes' 32 cores | Promotes wait for seconds, and [attaches and checks go unanswered](the-collapse.md#what-is-left) | None: `experiments/stress/storm.py size:60000` on four cores |
| Datagrams are lost | A promote whose request or answer is lost [waits 40 ms or more](the-hedge.md#what-is-left). At 5% loss the p99 is about 130 ms, where 0.8.0 had 6 | `HedgeTest` has a ceiling |
| Nodes have queues | Calls wait [up to a quarter longer](leaders-review.md#tests-that-changed) than they did with 0.8.0. If only some nodes do, a client's first read at each can take 180 ms | `OverloadTest` |
| A rack is cut off, and an earlier cut had stranded promotes | A write on the large side can still take 6 s: one of about 2,600 calls in a run | None fails: `testing/kernel/run` allows the wait |
| The disks fill up | Writes can stall where they should be refused. Seen in one of two runs of an earlier build, and in none of three since. The cause is not known | `testing/kernel/run` |

## Slow or needless repair

| trigger | effect | test |
| --- | --- | --- |
| A rebooted node's last witnesses are in silent racks | It stays [suspect](../docs/disks.md#what-a-node-knows-of-its-disk) for up to 10 minutes. Its cells, and new ones that it joins, have less slack meanwhile | `SilentWitnessesTest` |
| Dead nodes are replaced on full cores | Reads and writes [wait up to 5 s for repair](../docs/repair.md#pace). With five deaths in a row, about a quarter of all requests went unanswered | `CrowdingTest` |
| Two nodes die in a storm on busy cores | Their repair [raises clients' p99 about ninefold](bugs/storm-repair-slows-clients.md) | `CrowdingTest` |
| Half a zone is drained on shared cores | Clients' p99 [rises from 8 to 14 ms](bugs/drain-slows-clients.md) | `CrowdingTest` |
| A machine is four times slower than the rest | Its nodes can be taken for dead for some seconds | `CrowdingTest` |
| A node reaches only a few others | It is taken for dead now and then. Its seats are swapped away and back, and the counts of cells can be off until the cut ends | `RaceTest` |
| Three nodes of a small cluster die at once, in different racks | They can [pass for the start of an outage](bugs/deaths-at-once-pass-for-an-outage.md). Their repair then begins about 5 s later, and some cells have only four members meanwhile | `DeathsAtOnceTest` |
| A network cut follows no rack or zone | A node on its small side can briefly [take a node on the other side for dead](bugs/ragged-cut-outlasts-the-hold.md) | `RaggedCutTest` |
| Faults never end, and the nodes lack the CPU to mend them as they come | A drain can take over 150 s | None: [seen only on real processes](drains.md#results) |

## Rollouts

| trigger | effect | test |
| --- | --- | --- |
| A cell's stored state makes the code throw. That costs a catalog shard its quorum, or several nodes cannot tell which volume the row belongs to | The rollout stops, and those nodes must be restarted by hand | `SlackProofTest` |
| A rollout stops while it has [reserved](../docs/runbooks.md#after-a-rollout-stops) some nodes | They replace no dead member until 10 minutes after its last run. `--resume` can then wait for slack, until they restart or it is given `--take-over` | `StopTurnTest` |
| A node restarts by itself before the reboot that a rollout asked for | It is no longer reserved, so a later step can count on it | `StopTurnTest` |
| Neither the rollout's machine, nor any node that it hears, can reach some changed nodes | The rollout takes them for down, and restarts them together | `LossCheckTest` |

## Other commands

| trigger | effect | test |
| --- | --- | --- |
| A wrong choice of a primary was undone, and that server still claims its record | `restore --claims` exits with 4 until the record is removed, as it [cannot tell](bugs/undone-choice-is-called-wrong.md) which choice was right | `JudgeTest` asserts it |
| A secondary on XFS loses power while its pair serves, between the gathering of its primary's claims and its own | `restore` and `recover` [doubt the primary's true disk](bugs/power-cut-backdates-claimed-count.md), and leave the volume open. Gather the claims again | `pairs/power-cut-backdates-claimed-count` |
| Four or more nodes are silent between two commands | The second can [miss the first one's change](bugs/command-misses-last-change.md) | `OperatorTest` |
| Three nodes are silent, or [another condition](../docs/integration.md#when-a-bar-is-not-confirmed) keeps a bar from being confirmed. Or a silent node's volume takes over 64 writes in each of the command's round trips | `bar`, `unbar`, `remove-server` and `credential revoke server` do their work, but exit with 4 | `BusyBarTest`; `BarTest` asserts the first |
| A `recover` ends while cut off from half of the nodes or more | Later runs stop until one is given `--take-over` | `StopTurnTest` |
| An agent lacks the new cluster key, and has been off or cut off for five minutes. One minute is enough if the only node that heard it has restarted | `keys retire` shuts the agent out | `KeyObstaclesTest` |

## Files and sockets

| trigger | effect | test |
| --- | --- | --- |
| A running node's folder is copied, and after a power cut the copy is mounted over it | The node starts on the copy, and its seats do not count. Four such nodes stop a cell until their true folders are back | `FolderGuardTest` |
| All of a cell's nodes have set their files aside | No command reads those files until you [move them back](../docs/disasters.md#all-nodes-are-empty) | `disks/set-aside-files-stay-unread` |
| A tool changes the times of a stopped node's files | After a reboot, the folder [counts as copied](../docs/disks.md#owners-and-modes) | `FolderOriginTest` |
| A node dies while its disk takes over 200 ms to rename a file or to set its times | After a reboot, the folder can count as copied. `vouch --moved` mends that | `FolderOriginTest` |
| An agent's socket is in its data folder, as by default, and that disk turns read-only | The agent cannot restart. The packaged systemd unit is not affected | `testing/kernel/machine` |

## Wrong counts and messages

| trigger | effect | test |
| --- | --- | --- |
| A node's link loses a tenth of its datagrams each way | Now and then `status` [misses it](bugs/lossy-link-flickers.md), and names it again within 10 s | `LossyLinkTest` |
| Rebooted nodes are catching up | `status` and the metrics can [count a cell as without a quorum](seat-by-seat.md#what-it-gains) although it commits | `SeatBySeatTest` |
| Nodes of about a million seats or more have just started, or most of their volumes were just created | The first `status` or list with a condition may exit with 5, while the nodes [count their rows and check their shards](ten-times-the-data.md#what-is-left). A later one succeeds | None: seen at 778,000 seats on full cores |
| A cell's move is stalled, or a cell loses all its seats in a storm | The metrics omit the first, and count the second up to 60 s late. `status` shows both | `HandoverTest`, `RaceTest` |
