# A review of the switch to leaders

The reviewer is a model that wrote none of these changes. It read the rules that came with the switch, and the tests that went or changed with it, in under an hour.

## Faults

| fault | how it showed | cure |
| --- | --- | --- |
| A tenant's prefix did not bind blocks | Pair keys and gates went by a host's label. In `SupervisorTest`, a real supervisor gave a gate's port and key to a host of another prefix that had the writer's label | [The party names the prefix](tenants.md#credentials) |
| An unbar whose search failed left its bar settled | In `CountingLivesTest`, four members chose an attach, three of them died, and the server was barred again. The others refused the override, and a promote got no answer | [The unbar's own write ends the mark](lives.md#settling-a-bar) |
| A call ended as `overloaded`, and was told to retry after 0 ms | Four times in the second run below. A halved queue and a disk's backlog can both be under a millisecond, and it is not known which it was | A caller's hint is at least 50 ms |

## What was read, with nothing found

| rule | what was asked |
| --- | --- |
| Patches in the log | A patch is not idempotent, but replay follows one chain of frames, so none is applied twice. One whose row is missing precedes the checkpoint's copy of that row. Only a row that was anchored before the change is patched, and none is anchored below level 7 |
| Refills that outlast a cut | An answer may be old. But two refills in one cell share members, so the later one learns of the earlier, or that one of the later |
| Rejoins by a sample, and a swap beside refills | They change when a question or an offer is made, and not what counts |
| Answers that live a second from their reading | A pause of the anchor still ends the round, and no round outlasts 4 s. Two phases allow up to 8 s |
| The smaller `Proposer` and `QuorumCall` | Only paths of outlines, proofs and takeovers went |
| `legacy` | All its methods are refused to a credential from level 7, and to one with a prefix always. An anchored row refuses them on a node that lacks the level |
| Tenants | Each method that is open to a prefix, each order of the gateway, and a list's cursor and doubts |

Two doubts have no test. A command of 0.8.0 that lifts a bar before `upgrade finish` leaves it settled, as the second fault did.
And a supervisor's folder is the volume's name with `_` for each sign or foreign letter, and then its FNV hash. Two tenants whose prefixes differ only there are kept apart by that hash alone.

## On real processes

| run | result |
| --- | --- |
| `disks/patched-rows-outlive-crashes`: all nodes are killed seven times, amid 4,000 patched writes and checkpoints | No write was lost. A replay that skips patches fails it |
| `guards/tenant-stays-under-its-prefix`: 12 commands with two credentials, and 14 calls through an agent and with two tokens | All were refused, and alike for a name that exists and one that does not |
| `record/run.sh load.py 150 90412 all`, with real power cuts: 26,000 calls and 38 faults | No promise was broken |
| `load.py 120 55127`, with 11 reboots, an old disk, cuts and pauses: 10,000 calls | Only the hint above |

In the first of those two runs, six streams seemed to say `current` while they lacked a change of 3 s before. The two that were traced fell in bursts that filled the cores, and the change followed within 10 ms. So the recorder may have read late, but that is not proved.

40 fresh seeds of the simulator's `fleet` and 60 of `callers` kept every promise. No clone was run on real processes.

## Tests that changed

[The switch's table](switch-to-leaders.md#tests-that-went-or-changed) is fair, but for the last row here. [The tests of overload](the-collapse.md#the-tests) have their own.

| test | what had changed | verdict |
| --- | --- | --- |
| `OverloadTest`: promotes in a flood, and one client's share | Median under 40 ms, from 30. The second takes 35 | A promise. The old limit is an expected failure, and the new one its ceiling |
| A light load behind queues | 7 waits, from 5. It takes 6 | The same |
| A flood on starved nodes | 200 ms, from 150. It takes 153 | The same |
| A hot minority | The slowest read under 250 ms, from 5. It takes 179 | The same |
| A burst of eight seconds | 4 seeds, from 12, and no longer an expected failure | 4 of the 12 still fail. Restored |
| A cut after a burst | 10 seeds, from 30 | All 30 pass. Restored |
| Promotes beyond the capacity | One in 2,000 could end without `overloaded` | None does. Restored. They may now be `unknown`, as [any try](switch-to-leaders.md#unknown-where-080-said-not-applied) |
| Hung disks | Compared with a calm run, and no count of hung syncs | Fair, since members that lag are passed over. It now wants some hung |
| `Crowd`, and floods of 4 times the capacity, from 10 | The capacity is three times as high, and nodes pay for replies too | Fair: more requests than before. `LeadersFloodTest` went into it |
| `CrowdingTest`: two deaths, and a drain | 10 times the calm wait, from an expected failure at 8. And 5 ms over the calm wait, from 10 ms in all | Promises. The old limits are expected failures again |
| `LossyLinkTest` | Any look in 10 s could name the link | One case in 12 misses it at the first look, which is now an expected failure |
| `ScanningTest`: a silent rack | No bound on the pass, and a second pass allowed | The bound of 1 s is back. The slow single pass was a mechanism |
| `StarvationTest` | An expected failure with a ceiling | Honest, and in the known issues. Its ceiling on unanswered calls has since been tripled |
| `RightOfWayTest`, `WorkWindowTest`, `PacerTest`, `RowIndexTest` | Cases of the old pacers and of deferred counts went | Mechanisms, but for three promises: nothing slows a cell with no slack, no drain crawls, and no work starves. A new `PacerTest` has those |
| `HiddenMoveTest`: one busy member | Deleted | A mechanism. The cut after a burst holds the promise |
| `HedgeTest`: a stalled anchor keeps its callers | Replaced by six cases | A mechanism |
| The simulator's `Poll` and `CredentialJudge` | Votes count by lives, and authors by tries | As strict. A vote whose lives were not seen counts beside any, which can only decide more slots |
| `RoundsTest`: members that answer now and then | Run with a proposer only | A promise. It runs through a leader too, where it failed at first. It passes since later changes, and which of them cured it was not traced |

`LongStormTest` did not change.
