# The promises through leaders

A model that wrote none of the leader, the anchor or lives ran the checks from outside once leaders were the default. It had four cores of a busy machine, and other builds landed meanwhile, so each row names its commit.

**No write was lost, and no answer was wrong. Some callers that reached a quorum got no answer.**

## The records

`testing/faults/record/all.sh 20270110` at 0d2aa86d, by [the method of 0.8.0](promise-check-0.8.0.md). The seed was new.

| run | tries | faults | unanswered with a quorum in reach | verdict |
| --- | ---: | ---: | --- | --- |
| Overlapping faults | 25,541 | 53 | 1, beside a drain, a slow link and a node that lost large datagrams | Passes, as this run only notes those |
| One fault at a time | 18,464 | 29 | 1: a read got `overloaded` after 3 s | **Fails** |
| Ragged cuts between the nodes | 16,585 | 18 rounds | 3 of 3,926 calls, in a round with 5% loss | **Fails** |
| Edges, and pollers | | | | Pass |

The read came through a gateway, 2 s after a cut between all nodes had ended and three nodes had died. That gateway had no other call for the volume. The cause was not traced.
We guessed that the first was a caller which stays with a leader that answers pings but loses large requests. That was wrong: `field/leader-loses-large-datagrams` stages it alone, and passes.

## Fault scripts

| scripts | commit | outcome |
| --- | --- | --- |
| All of CI's steps on real processes | 05775dd6 | Pass |
| 30 of `consensus`, `paxos`, `record`, `callers` and `client`, two at a time | 6cc83d5d | 27 pass |
| Of those, `split-starves-far-promote` | | **7 of 8 promotes timed out**, from a secondary 1 s away beside a busy primary. It is a known issue |
| `attach-judged-before-own-promote` | | It missed its window, and passes [since it was aimed anew](fault-scripts.md#scripts-that-aim-by-a-datagrams-length-through-leaders) |
| `refused-cas-starves-writers` | | It ran out of time in its 20,000 calls, on full cores. It was not run again |

This check left out the lists' other scripts. The seeded Java tests did not run with `-Dshift`: one shift of `node` alone costs half an hour of CPU.

## Fresh seeds, and two cores

Shortly after 0d2aa86d, seeds from 7,100,001 kept every promise: 12,000 of `cell`, 300 of `rivals`, 100 of `fleet` and 120 of `callers`.
At 0d2aa86d, 15 more scripts of keys, bars and moves passed, and the far promote starved again.

`mvn verify` passed there on two cores for the modules with real clocks: `cli` in 375 s, `server` in 249 s, `supervisor` in 187 s, and `transport`, `client` and `replay` in under 15 s each.

## The second check

Another model that wrote none of the product repeated the check at 5c307876, on four cores. It listed the promises from the brief and the manual before it read the checker, and then added what the record lacked.

| promise | what judges it | new |
| --- | --- | --- |
| An acknowledged write survives a minority's crash, and a cell's power cut | The search for a legal order, with a last read of every volume | A run of three wipes at once, drained disks, and power cuts of all nodes |
| Strict serializability, with reads, refusals and `cas`; `not_applied` never lands, and `unknown` at most once | The same search | `list-keys`, `read-all`, `check-all` and `attach-all` |
| One primary for each epoch; stale epochs are refused | The same, and one record for each epoch | Both copies promote at once, by different ways in |
| A stale location gives no wrong answer | The same | Clients and agents restart on an old locations file |
| An old, empty or cloned disk gives no wrong answer, and no false alarm of a rollback | The same | A clone runs while its original is paused, and then beside it |
| Overload is refused with a hint, and failovers go on | Each read of a flood ends; promotes beside it are answered | Floods of 60,000 reads a second |
| A caller that reaches a quorum is answered; one node's failure stops no volume | The runs `single` and `ragged` | |
| Request keys; watches and `follow`; complete lists; bars; unknown servers; revocations and roles; status codes; deleted names | A rule of `check.py` for each, and `edges.py` | |
| Placement, the pace of repair, clocks, expiry, key rotation, restores, upgrades, supervised volumes, `watch-keys`, a `create` with keys, and anything about scale | **Not in this record.** Other suites have them | |

`testing/faults/record/all.sh 311`:

| run | tries | faults | wrong answers | unanswered with a quorum in reach | verdict |
| --- | ---: | ---: | ---: | --- | --- |
| `overlapping` | 19,870 | 49 | 0 | 18, and 343 on full cores | Passes, as it only notes those. The cores were full nearly throughout |
| `single` | 20,473 | 29 | 0 | 1 of 12,360. 14 more were for names that are deleted and used again | **Fails** |
| `disks` | 11,511 | 34 | 0 | 14, all on full cores | Passes. Reboots kept the cluster from being whole, so it had one clone and no wipe. Its mix has fewer reboots now |
| `flood` | 7,102, and 2,314,040 reads | 5 | 0 | None of 866 promotes | Passes. Only 4% of the reads were refused, as reads of one volume share a round. It has ten times the volumes now |
| `ragged` | 16,622 | 18 rounds | 0 | 4 of 3,927, of which 2 were promotes | **Fails** |
| `edges`, `pollers` | | | 0 | | Pass |

| finding | evidence |
| --- | --- |
| With no node in reach of another, a promote went unanswered for 10 s, with no loss | Twice, each 2 s after a member had died or been wiped. Both ended as `overloaded`. Seven more rounds of just that case had none, but waits of up to 6.7 s |
| A leader that answers pings and loses large datagrams costs call after call 1.05 s | Two such members cost 1 s and 2 s, so a put with a timeout of 3 s failed beside five sound members. The first check had guessed this, and dropped the guess because a script with one such member passed |
| While the nodes cannot reach each other, a call that needs the catalog ends as `overloaded` | The cores were a fifth idle, and the true reason was the cut |
| One full disk of twelve refused 489 of the 566 writes that ended as `ok` or `full` in 10 s | Overwrites of the same size too. A dead node would have refused none |

### Does the checker catch faults?

`record/planted.py` compiles a bug of the simulator's list into a copy of the jar, and runs real processes under load for 45 s. Each ran once, on starved cores.

| bug in the product | faults | the checker found |
| --- | --- | --- |
| A leader's own state refuses a write | Cuts and pauses | No legal order, in 1 volume |
| A try that times out is called not applied | Cuts and loss | The same, in 12 |
| A repeated try draws a new id | Cuts and loss | The same, in 21, and writes that changed order |
| A lean read overlooks a vote | Cuts and loss | The same, in 2. Clients raised the alarm of a rollback too |
| A retried refusal shows its first record | None | The same, in 1 |
| A watch shows a late notice | Delays and repeats | A watch and four streams that went back |

A seventh, a member that votes below its promise, never got to run: an invariant stopped the node's warm-up. Three bugs showed in only one or two volumes, so one clean run of 45 s proves little.
None of the six needs a power cut or an old disk to show, so only the simulator's planted bugs test those rules.

`check.py --plant` spoiled the record of `single` in 19 ways, mostly at three places each. All were caught but one place of a `follow` that lacks a volume.
We first blamed the planting, which judged one volume's rows, so that the stream already seemed to lack all others. That was a fault, but the miss stayed.
The record did not say in which epoch the first volumes began, so the checker knew nothing of one until somebody had read it. With that added it catches 11 of all 12 such places. It still misses a volume whose next use takes it from the server.

## Thirty fresh seeds

`testing/shifts/run` gives each seeded test the same share of CPU, so the cheap ones reach 30 seeds first. Eight JVMs ran for 12 minutes at 5c307876, on shifts from 101.
That made 28,241 runs of 1,401 tests of `control`, `replica`, `node` and `protocol`: 712 tests reached 30 shifts, 1,014 reached ten, and 1,209 three. **35 tests failed on some seed.** We traced the ones that could have been a wrong answer, and none was.

| failure | seeds | cause |
| --- | --- | --- |
| Three of `TriesTest`, and two of `KeyedRequestsTest` | Up to 25 of 30 | The test. Decisions that arrive out of order leave a member behind, which then knows an old receipt, or lacks its memory of later ones. The answers were right. Four are mended |
| `DrainTest`: a node that missed a deletion | 7 of 30 | The test cut off one member, and another led. Mended |
| `ReturnedDisksTokenTest`: a revocation that must stay in doubt succeeds | 1 of 20 | The test. One empty disk had its row back, which the story rules out |
| `RefillTest`: a cell that is bound to a swap answers no put | 18 of 30 | Looks like the product's |
| `CountingLivesTest`: a promote after a failed unbar gets no answer | 4 of 30 | Looks like the product's |
| `RoundsTest`: a leader beside two members that answer only now and then | 10 of 30 | Not traced. A proposer gets its answer on every seed |
| `NoRenewalTest`: a swap that should keep six seats replaces more | 6 of 13 | Not traced |
| `CrowdingTest` loses 3 cells to deaths 3.3 s apart; ceilings of `StarvationTest` and `OverloadTest` | The only one tried, or 3 of 15 | These limits hold on their own seeds with no margin |
| The rest | Mostly 1 to 5 of 30 | By their messages, the story's set-up did not come about, or a count was off by one. Not traced |

A second sweep of 20 minutes at 21c89e3f, on shifts from 201, made 34,574 runs of 1,429 tests. 1,006 tests reached 30 shifts, 1,201 ten, and 1,332 three. 39 failed on some seed.
Nine were cases of `OverloadTest`, up from two, after the client's limiter was rewritten. So its limits are fitted to its own seeds. The supervisor's stories were in neither sweep.
Both also left out seven classes that have parameters, which the tool passed over in silence. That is mended, but only two of those have run since, on 7 and 2 shifts.

## Steps of CI on starved cores

Two runs of CI had each failed one step by chance. So we ran its steps on real processes two or three at once on four cores, often beside a build or a planted bug.
At 5c307876, 82e9b338 and 21c89e3f, 55 runs of 54 steps all passed. One run of a step finds a failure of one in ten only a tenth of the time, so this rules out only those that starvation makes frequent.

## The check after the fixes

At 21c89e3f, after the limiter was rewritten, `single` and `ragged` passed on seed 312: no call of 3,995 went unanswered in the cuts. On seed 313 at 57ca4e53, which has the ferry's and the hedge's fixes too, both failed again. So one pass had shown little.

| run | tries | faults | wrong answers | verdict |
| --- | ---: | ---: | ---: | --- |
| `disks`, with reboots in its mix | 8,466 | 26 | 0 | Passes, but again had one clone and no wipe |
| `disks`, as it is now | 12,041 | 24 | 0 | Passes. Twice three disks were wiped at once, twice five were drained and wiped, and one was rolled back |
| `overlapping`, beside a large benchmark on the same cores | 12,439 | 40 | 0 | **Fails.** Nothing was answered after the first minute, even with all faults over |
| `overlapping`, on the same seed, with the cores to itself | 21,047 | 49 | 0 | Passes. 123 calls went unanswered on full cores |
| `single` | 21,060 | 27 | 0 | **Fails.** Of 14,704 calls with a quorum in reach, one retry of a write got no answer in 3 s, beside one member that lost large datagrams |
| `ragged` | 16,765 | 18 rounds | 0 | **Fails.** 2 of 4,137 calls ended as unknown after 10 s. Both were attaches, after members had restarted or rebooted, and both had taken effect by the next read. No promote of a live volume failed |

In the collapse, a node sent about 1,000 datagrams a second and received 15. All of them pass through the rig's proxy, which has one thread, so we suspect that it was starved, and that the nodes' repeats kept it full. That was not proven, and the second run does not cancel the first.

`flood`, `edges` and `pollers` were not run again, so the flood on 2,000 volumes has never run. Later changes to the limiter, the refill and repair's pace have had no record.

## A reading of the changes

The same model read the changes from 5c307876 to b44e68d3 for faults of safety: the refill and its slot closer, sums and bulk reads for lists, the ferry, and the gate's quick reads. It found none. It left out the feed, the gateway, the drivers, most of the limiter and the models.

**The simulator's judge had gone blind,** and half of all seeds failed with "a state that nobody decided". We first blamed the refill's new method for batches, which it did miss. The main cause was that repair's driver takes its own steps with no message.
The judge now credits the driver's vote for a swap only if its row holds it. A vote for any other value is taken on trust once somebody acts on it, as an anchor's is. All 92 planted bugs were caught afterwards, at 972fde09.

No test file was deleted. These tests changed in what they demand:

| change | tests a | verdict |
| --- | --- | --- |
| `CrowdingTest`: no cell lost to deaths 3.3 s apart became an expected failure, under a ceiling of 200 | promise | **Weaker.** Only seed 4 loses, one cell. The other two demand none again, and its ceiling is 30 |
| `StarvationTest`: twice the calm wait, and a ceiling of 3 s, became expected failures | promise | **Weaker,** and not put back, since both fail. The first has a new ceiling of 170 ms. The second has none but the timeout. Both had failed on fresh seeds before |
| `LossyLinkTest`: all three nodes of a rack are named became an expected failure | message | **Weaker.** Two must be named |
| `HealthTest`: a new case's timing was replaced | promise | Both timings are kept now |
| `CatalogLogTest`: a new case bounds the median write, and no longer the largest | mechanism | Weaker. The reason given is that a checkpoint can fall in the same millisecond |
| `FerryTest`: a reader asks with 20 s, and not 10 | deleted mechanism | Sound. Repeats no longer prolong a request |
| `OverloadTest`: the light load beside mending now has short cores | mechanism | Sound. Callers are held back only then |
| `WavesTest`, `FeedTest`, `ReturningDiskSwapTest`: restaged | | They assert what they did. We did not check that they still fail without their fixes |
| Cases of `OverloadTest`, `DeathsAtOnceTest` and `CrowdingTest` assert what was an expected failure | promise | Stricter |
| `TriesTest`, `KeyedRequestsTest`, `DrainTest`: set-ups that hold on any seed | promise | The reader's own changes, so nobody else has judged them. The second now leaves the anchor running |
