# Switching callers to leaders

## Two paths, one setting

Callers that send their requests to a leader were built beside those that propose. `TIDEPOOL_LEADERS=1` chooses the new path for clients, agents and gateways, and has cells anchored at level 7. Nodes serve both paths at all times.
It is an environment variable so that the processes of a replay, a benchmark or a test inherit it.

The one seam is `driver/Submitter`, which `Driver` and `caller/Caller` implement. Tests get theirs from `testing/Callers`, or from a `Volumes` with no protocol mode. So the same tests run on both paths:

```sh
TIDEPOOL_LEADERS=1 mvn verify
TIDEPOOL_LEADERS=1 testing/simulator/run sweep cell 10000
```

To end the old path, delete `Submitter.THROUGH_LEADERS` and follow the compiler. `Driver` stays, for leaders, repair and the operator's tools.

| mark | meaning |
| --- | --- |
| `@BeforeLeaders` on a test | It is skipped on the new path. Its text says what it relies on |
| `>` or `<` after a planted bug's level | It is hunted only on the new path, or only on the old |

## What does not pass on the new path yet

| tests | why |
| --- | --- |
| `OverloadTest` (31 of 57 cases), `LongStormTest` | Their fixture gives all cells one leader, and their limits were measured with proposers. But some losses are real: 3,000 callers at one leader, the cold cells beside a hot few (68 ms, for a limit of 5), and hung disks (248 ms, for 10) |
| `StarvationTest`, one each of `SlowMemberTest` and `DiskFloodTest` | The slow node leads. A proposer went around it at once, and the hedge waits |
| `CrowdingTest` (6 of 17), and one each of `ZoneRebootTest`, `WavesTest`, `NoSlackTest`, `InventoryTest`, `BarTest` and `TwinTest` | Not looked into |
| Two of `WatchTest` | One reads the keys of an outline, and in one a write times out under loss |
| One of `FullNodesTest` | A full leader refuses at other moments than a proposer did |
| Two of `AttachGuardTest`, one of `FollowTest` | They count or watch for a proposer's messages and look-ups |
| Two of `InspectTest`, and some of `MisplacementTest`, `ProofTest`, `QuarantineTest` and `LossyLinkTest` | Counts of cells lag until a cell's first seat has heard of a change |
| Tests of witnesses that wait for a renewal | They assume that a cell has no anchor |
| Four of `RefillTest` | Not looked into. They stage a swap that is half done |
| Tests of proofs in `access`, such as `ForgedProofTest`, `RogueCallerTest` and `ProvenWritesTest` | They tamper with a caller's Paxos messages, which it no longer sends, or [meet the ferry's limits](../docs/known-issues.md#through-leaders) |
| The simulator's `rivals`, seed 18 | A promote takes 20.7 round trips, for a limit of 10. It began when callers and rounds were made to stay with busy members |
| The simulator's `cell`, seed 2326 of 3,000 | No progress after the faults end. No seed breaks safety |

CI runs all other tests of `replica` on both paths. The list is from one or two runs of each module, and the last of `node` was not finished. So it may lack rows, and later changes may have mended some. `OneCell.Client` still builds a `Driver`, so its tests say nothing of the new path.

## What the simulator adds on the new path

It pauses leaders just after a try arrives, and delivers copies of tries late and to other members. Primaries that hear nothing ask for promotes and attaches, and none may be decided.
On both paths it now checks that a caller's writes land in their order.

An anchor's own vote is in no message. The judge counts it when somebody acts on its value, so a vote that was counted before its sync shows only once a power cut gives the slot a second value.
For a while leaders with two phases bypassed the network for their own votes too. The judge then missed slots that were decided, so the test networks now let a node reach itself, as the real one does.

## A seed with two values

Of 200 fresh `fleet` seeds at d6b9e8be, 77158 ends with "two values for one slot". A model read its trace.

A clone rejoins under a new boot, and is one of the four that decide slot 19. It dies, and its original runs again with no vote. Six seconds later the anchor, which missed the slot, gets votes for another value from itself, that original and two more.
The anchor knows the clone's boot, and does not take those four for a quorum. It asks a spare, hears that the slot is decided, and begins two phases. No caller was told of the second value when the run ended.

The judge was wrong. It looked at no boots, so it counted the original's vote. Its `Poll` now takes a ballot for won once *any* selection of its votes is a quorum in which no voter knows a later life of another. It shares no code with `Tally`.
That is no looser where it matters: whoever acts on a value that the judge has not found decided fails the run.

| the seed at e593248a | result |
| --- | --- |
| The old judge | Two values for one slot |
| The new judge | Every promise kept, to the end of the run |
| The new judge, and a tally that ignores boots | Two states for one slot |

That last fault is now among the planted bugs.

## Parcels on a lossy network

A message that a caller carries for its leader takes four hops, where a proposer's took two. So a caller sends each such request twice, unless members say that they are busy.
In a simulation, the nodes were cut apart, 5% of messages were lost, and two writers that each reached four members took turns.

| path | writes | median, ms | slowest, ms |
| --- | --- | --- | --- |
| Proposers | 100 | 256 | 1,580 |
| Leaders, each parcel once | 300 | 685 | One timed out at 10,000 |
| Leaders, each request twice | 300 | 248 | 1,701 |

## The upgrade

A patch must go in with the switch. The level then never rises by itself, and at level 7 nodes refuse callers of 0.8.0 and `status` names them.
`upgrade finish` refuses until every storage server's credential was heard in the last two minutes, and no old caller in the last three. That needs no new message, as nodes keep both lists already.
Its Java tests pass. `testing/interop/upgrade` is not adapted: it keeps old agents calling after the rise, and has new Java clients call old nodes.
