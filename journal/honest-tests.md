# Tests that can fail, and that do not pass by their seed

A model did this work for 0.8.0, and wrote this page. It had written none of the changes that it checks here.

## Fresh seeds

`-Dshift=N` moves every simulated test to other seeds. At `0b0ec346` it applied to 1,297 test methods, in `protocol`, `replica`, `control`, `node` and the supervisor's stories.
They ran on three cores for 75 minutes, cheapest first, until each had had 30 fresh seeds.

**Time did not allow that for 182 of them.** Of those, 136 had at least 10 seeds, and 16 had fewer than five. Those 16 are in `AdviceTest`, `BusyBarTest`, `CatalogWatchTest`, `CoverageTest`, `CrowdingTest`, `KeptStatesTest`, `OverloadTest`, `RebootTest`, `RenewalTest`, `StarvationTest`, `StopTurnTest` and `ZoneRebootTest`. The rest would take over four hours of CPU.

**46 methods failed on some seed.** None showed a lost write or a second primary.

| kind | tests, and the seeds on which they failed | outcome |
| --- | --- | --- |
| A wrong forecast | `SlackProofTest`, 7 of 30 | [Fixed](bugs/thin-cells-left-to-each-other.md) |
| A wrong status | Two of `LossyLinkTest`, 7 and 6 of 30 | [Fixed](bugs/lossy-link-flickers.md), but for 1 in 41 |
| Growth on full nodes | Two of `FullNodesTest`, 2 and 1 of 30 | [Fixed](bugs/late-notices-let-a-write-grow.md). Those seeds now pass |
| A slow attach | `RivalsTest`, 12 of 30 | [Open](bugs/busy-writers-starve-far-attach.md), with an expected failure |
| Late or needless repair | `WavesTest`, 1 of 10, and `HealthTest`, 1 of 30 | Open, with expected failures: [three deaths](bugs/deaths-at-once-pass-for-an-outage.md), [a ragged cut](bugs/ragged-cut-outlasts-the-hold.md) |
| Overload | Five of `OverloadTest` | [See below](#overload) |
| The test looked too seldom, or at the wrong count | `OldDiskTest`, 5 of 30, and `RenewalTest`, 1 of 30 | It looks after each event, and at the cells' generations. The limits are the same |
| The scene was not set up | `InspectTest` 12, `ErasureTest` 4, and three of `SoundCallersTest` 1, each of 30 | Repair is stopped, another caller asks for the drain, and the members first check for bars |

Another 20 fail where they assert their own situation, so they stay as they are. We traced these only as far as the message, and by reading the test.

| tests | what the seed did not bring about |
| --- | --- |
| Five of `MissedRevocationTest`, one of `MissedBarTest`, two of `FoundDisksTest` | The catalog keeps a quorum beside the nodes that the story takes away. Up to 14 of 30 |
| `CrashTest` | A checkpoint runs. 20 of 30 |
| `MisplacementTest` | The cell has no member in the new zone. 13 of 30 |
| `FoundDisksTest` | Only the catalog holds the node up. 9 of 30 |
| Three of `SlowMemberTest` | The client hears of the slow node's queue. Up to 3 of 30 |
| Two of `HandoverTest` | A shard's move stays stalled. 3 of 30, and 2 of 12 |
| `DrainTest`, `BusyBarTest` | No seat is offered to the emptied node, and a write ends during each bar. 2 and 1 of 30 |
| `CrowdingTest`, `WavesTest` | Enough cells are hit. 1 of 7, and 1 of 9 |

The last six narrowly miss a limit that nothing promises. Their limits are unchanged, so a shift of the draws can still fail them.

| test | limit | what was seen |
| --- | --- | --- |
| `BatchingTest` | Whole in 4 s | 3.5 to 4.25 s, and over it on 3 of 30 |
| `MovingTest` | The catalog has a move within 2 s | 2.5 s, on 1 of 48 |
| `MovingTest` | A new node's share is within a quarter of one neighbour's | That neighbour had 151 seats, and most had about 230, on 1 of 30 |
| `HealthTest` | All know of a dead zone in 3.5 s | Later on 3 of 30, which [delays no repair](failure-detection.md#what-failed) |
| `HealthTest` | Only one node of a rack of two is given up | Both were, on 2 of 30 |
| `EvidenceTest` | A second write does not wait for a full peer | It waits under 50 ms, by reading for the cell, on 14 of 30 |

### Overload

| what failed | seeds | outcome |
| --- | --- | --- |
| Two tests: a dead majority is called overload | 9 of 30 | [Open](bugs/dead-majority-called-overload.md), with an expected failure |
| A burst of eight seconds' work is not served whole | 11 of 13 | [Open](bugs/long-burst-loses-its-tail.md), with an expected failure |
| Reads are slow after a flood | 3 of 8 | With this release's early refusal of floods, 0 of 4 |
| A load a little over the capacity leaves a call unanswered | 1 of 4 | Not traced, and not run again |

## Expected failures

Those that had no ceiling now assert the size or the end that their known issue names: a vouch ends each wait of `RebootTest`, and the waits of `RaceTest`, `SilentWitnessesTest` and `StopTurnTest` end in time.
Where only some seeds show a bug, a fixed list can lose it at any shift of the draws. `RaceTest` and `RaggedCutTest` therefore seek such a seed, and `DeathsAtOnceTest` limits their share.

## Tests that a second reader called looser

Each was compared with its form in 0.7.0.

| test | verdict | what was done |
| --- | --- | --- |
| The upgrade's judge | Looser. It excused a promote that ended as `forgotten`, with no limit, though no run had needed that | The excuse is gone. Every call of an agent or Java client must be answered |
| `BlockingCallsTest` | Its list grew by seven classes, as it may. No loop waits for a disk through them, but a new caller of one would not have shown | A new rule names the callers of six. The seventh, `VmGeneration`, reads a page of the kernel's |
| `MissedBarTest` | Looser. A removal beside three silent nodes is now unconfirmed by design, and the test took any unknown outcome for that | It needs the exact message. A new case needs a confirmed removal beside two, with the same attach refused |
| `MissedRevocationTest` | Looser in one case, which had moved from three silent nodes to two and took any doubt. The rest follows the same change of design | Both forms run, and the doubt may not be the harmless one. A new case needs a confirmed revocation beside two, and no vote left behind |
| `SoundCallersTest` | Looser. A credential of a removed server's next generation [may now read](bugs/readded-server-cannot-fail-over.md), and nothing tested what else it may do | The old assertion would undo that fix. The test now needs the attach to be barred, and that credential to change nothing |
| `EnvelopeTest` | As strict. It reads a request as 0.7.0 does, where it read one as 0.6.0 did. The changelog has the step for nodes of 0.6.0 | Nothing |
| `UnfinishedUpgradeTest` | As strict about stored data. Nodes [no longer stop](bugs/hold-stops-cold-upgraded-cluster.md) for a hold or a few old nodes. The case of one old node was lost | That case is back: the others run, stay at their level and write no new table |
| `CreationTest` | Looser. It looked at the first name that failed, wherever that was | The first 1,280 must all be created. Every later one that is not, and one more, must fail as "shard is full" |

The product passed all the stricter forms.

These were changed before 0.7.0.

| test | verdict |
| --- | --- |
| `conform` fills its large volume 16 writes at a time | As strict about data and faults. The old form was a timed test of speed, for a rate that nothing promises, so it stays out |
| `WavesTest` counts for 2 s | It counts what the ration allows in that time. The old form counted for 2 to 2.25 s by chance |
| The fleet's judge and its `rollout` case | Still weaker, as [recorded](promise-check.md#bars-tokens-and-early-seats). They run only on many virtual machines, and stay as they are |
| The judge of the upgrade under load | It is not in the repository. The one that CI runs has no such excuse |
| `SilentWitnessesTest` stops repair | Needed, or there is no seat to renew. A new case has repair race with the node's return |
| `Blackout` | A late proof is no longer excused anywhere. The other two excuses are for seats that have rejoined or have ended, which is right |
| The judges of retries | They follow the promise in the API's manual. The allowances for nodes of 0.6.0 are gone |

## A further reading

Another model, which wrote none of them, read every change to an existing test or check since `0b0ec346`. Those that only add cases or assertions are left out.

| test | verdict | what was done |
| --- | --- | --- |
| `KeyedRequestsTest.norIfTheDeletionHadNoKey` | Looser. Its timeout grew, and the old case still fails | That case is an expected failure again |
| The script `refused-retry-reads-anew` | Deleted, on [an argument that fails](bugs/refused-retry-reads-anew.md). A new test asserted the bug | The script is back, and both are expected failures |
| `KeyedWriteTest` | Its overflows rightly take more writes, and the far attach has 13,000, beyond what is promised. But a new case asserted that a result is forgotten after 50 | That case is an expected failure |
| `FullNodesTest` | Stricter about growth and counts. But the member with no heap got its heap back before the promote | The promote without that is an expected failure |
| `RivalsTest.writersWaitFor...` | The old form passed by its seed: 5 of 12 miss its limit. The new one let any one seed meet it | The first seed must meet it again |
| `Scrutineer` | Looser. It passed over a quorum of votes for a value that it had not seen | That is a violation now, and none of 1,000 seeds of `callers` has one |
| `RefillTest`, three refills beside a dead member | The test was right, and the product fails it again since a veto may yield. It is an expected failure with the same workload, and has its row | Nothing |
| `attach-by-hand-loses-writes` | As strict, and the old one raced. The new one shows the lost write on 0.7.0 | Nothing |
| `wiped-recruit-is-attached`, `qemu_test`, `Guarded`, `InspectTest` | As strict, by reading. Only the set-up changed, to reach the same situation | Nothing |
| `OldDiskTest`, `RenewalTest`, `ErasureTest` | As strict or stricter: 600 ms where polling allowed 750, each cell's generation in place of a sum, and 8 s from an earlier moment | Nothing |
| `drivers/check` | As strict. A stale read now needs two guards removed, and `GateTest` tests each alone | Nothing |
| `SimulatorTest`'s pinned seeds | They no longer reached their situations. The sweep and `AuditTest` assert those | Nothing |
| `BlockingCallsTest` | Two more classes may wait, and a new rule names their callers | Nothing |
| `CopyTest`, `SilencesTest`, `StarvationTest`, `HealthTest` | Each lost an expected failure, and keeps or gains its ceiling. See the next table | Nothing |
| `RogueCallerTest`, `SoundCallersTest`, `Wires`, `testing/kernel/run`, the models | Stricter, or the same with more callers of 0.7.0 | Nothing |

These rows had left the known issues with no fix, or with part of one. Only a cost that breaks no promise of 0.7.0 may do that.

| row | verdict |
| --- | --- |
| A refused transaction's repeat has newer values | Back. The first values were promised |
| Large reads make a volume forget request keys | Back, narrowed. 64 and 8,000 results were promised, whatever they read |
| A deletion after a key from a fast clock | Back, for short timeouts. A deletion was promised to wait for that key |
| A member far over its heap | Back. Only its counts were fixed, and promotes were promised to go on |
| A promote waits for spared members; a promote after a missed move | Both back, with new expected failures. A failover was promised to wait for no timeout or look-up |
| A rack of two beside a held rack | May go. The promises say that such a rack is repaired at once |
| A far attach behind over 4,000 refusals | May go. It takes more writes than members promise to remember |
| A full copy after a crash; an echo before a request; empty shards; a very slow node in a renewal | May go. Each is a measured cost, and every call is answered |
| A running node's folder is deleted | May go. It is no cost, but a lost disk, which the node reports |

## The simulator

**`varied` excuses nothing.** It passed if up to half of its seeds never healed, and did not verify those. Now each time limit grows by the draw's largest factor, and every seed must pass. All did, on six draws: 55 seeds of `fleet` and 110 of `callers`.

**`callers` catches its own planted bugs.** CI swept 100 seeds, and one planted bug took 3,771: a member that missed a revocation votes for a takeover. Such a sweep would cost 35 minutes of CPU.

| try | first seed that catches it |
| --- | ---: |
| The judge also holds the nodes to a revocation that "is refused for now", while no disk has changed | Stopped after about 400 |
| Also, in 30% of the commands the server asks for nothing until the end | 732 |
| Instead, half of the runs end by revoking a secondary in the healed cluster | 26 |

In a storm the server was seldom still the secondary when the command ended. CI now sweeps 1,000 seeds, and `planted` fails if a bug of that level needs more.

**`fleet` cuts the power as a swap's votes leave.** The planted bug that sends a batch's votes before their sync took 21 to 1,285 seeds, and now takes 2.

**Two pinned seeds are gone.** The random draws had shifted under both, and neither asserted its situation. The sweep must now reach that of the [recalled refusal](bugs/recalled-refusal-shows-old-record.md), as it did 95 times in 100 seeds. `AuditTest` scripts the other and asserts it.

## Why one run of CI took 49 minutes

Others took 19. No log of that run is left, so this is inference.

- **Most likely it shared its machine.** [A check of the promises](promise-check.md#on-full-cores) ran beside CI for 30 minutes on the day of that release, on 12 of its cores. The host also took away 38% of the CPU in one sample. Most steps are bound by CPU.
- **Stale seeds added to it.** The release's last commit replaced the seeds of 33 planted bugs, and a stale one starts a sweep. Those sweeps came to about 1,800 seeds of `callers` and 300 of `fleet`. At today's 0.6 and 1.3 s a seed, that is 25 minutes of CPU, or a few minutes on a busy machine.

No check was dropped. The two longest of those sweeps are now short.

CI now also runs `drivers/check --power`, if it has loop devices. Seven power cuts in a row passed, at about 35 s each.
