# Switching callers to leaders

Callers that send their requests to a leader were built beside those that propose, behind an environment variable, so that the same tests ran on both. The variable and the caller's proposer are now gone.
This page says what went with them, what stayed, and why.

## What was deleted, and what moved

| part | what became of it |
| --- | --- |
| The takeover's claim and inquiry, outlines in a round, the choice of members to spare, the cache of idle states | Deleted. Only storage servers used them |
| The caller's half of the proofs, and its half of the old ferry | Deleted |
| The stubs of members in a client's warm-up | Deleted |
| The members' half of the proofs, and of the old ferry | The package `legacy`, until the next release |
| `Driver` and `Round` | The modules `replica` and `core`. Leaders, repair and commands use them |
| Placement, the creator, and the work of a bar | The module `control` |

**`legacy` is closed from level 7,** by the node's own level. Refusing old callers by the level that they name is not enough, since a dishonest one names any. It could otherwise have gone on proposing in every cell that is not anchored yet, in its peer's name too.
The takeover's vote stayed in `Acceptor`. It is one step with its promise, and the models check it as one.

**A gateway proposes for itself below level 7.** The first form sent its calls to leaders at once. In a rolling upgrade, the first new node would then have failed every call for a cell whose members are all old.

## A client with no proposer

`create` and `bar` were the last reasons for a proposer and placement in the client's jar.

| option | for | against |
| --- | --- | --- |
| Leave them | A client that reaches the members needs no node to reach them | Every program that links the client carries 5,000 lines that count votes, and freezes their forms |
| **Have a node do both,** as for HTTP | The same code serves every interface. A provisioner's client did so already | A failed creation is `UNKNOWN`, since a late copy of the order may succeed. A bulk run is slower |

The step that fetches an order's stamp also names its servers, so a mistyped server is still a firm failure. A bar carries the server's version, so a late copy undoes no later `unbar`.
The commands still do both by themselves, which keeps the bulk creator and a bar's reach across a cut for operators.

## Unknown where 0.8.0 said not applied

A proposer knew that nothing could land until it had asked for votes. A try can land as soon as it has left, so only a write that stops at its question is surely not applied.

| case | decision |
| --- | --- |
| A secondary's promote with no majority, or while it is barred | It was `unknown` in 0.8.0 too, as it had claimed a takeover |
| A primary's promote with no majority | Left `unknown`. Only a question that a quorum confirms could say more, which adds a round among the members to half of a storm's promotes |
| A write that follows a read, while a member is full | Each answer says so, and the next write then has its question. Only a member that has filled since that answer leaves it `unknown` |
| Taking a leader's word that it proposed nothing | Unsound. Another copy of the try may reach another member |
| A keyed transaction of a server with no copy | [Refused, with no values](bugs/refused-retry-reads-anew.md#the-fix) |

## Two faults that the moved tests found

- **A stranded promote held writers up for over 6 s,** against a limit of 0.5. Its ballot told them to give way for as long as it had waited, and it had waited for lack of a quorum. Its age now counts only once a quorum has answered its leader.
- **A left-over promise stopped a cell.** An ordinary ballot that has passed an urgent one is above any that age can earn, so only waiting it out helps. The caller changed its leader before that wait ended, and each began it anew. The request's own age now counts.

## What the simulator added

It pauses leaders just after a try arrives, and delivers copies of tries late and to other members. Primaries that hear nothing ask for promotes and attaches, and none may be decided.
At the level of one cell, a secondary of 0.8.0 also asks for takeovers and dies. It checks that a caller's writes land in their order.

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

The level never rises by itself, and at level 7 nodes refuse callers of 0.8.0 and `status` names them.
`upgrade finish` refuses until every storage server's credential was heard in the last two minutes, and no old caller in the last three. That needs no new message, as nodes keep both lists already.

`.ci/upgrade` was run once in each manner against the real 0.8.0, on four cores of a crowded machine. The verifier passed each history.

| manner | operations | what it adds |
| --- | ---: | --- |
| `rolling` | 95,110 | Callers, and then four nodes, go back before the finish. Agents and Java clients got an answer to every call for a volume that is never deleted |
| `cold` | 67,442 | The finish needs no `--force`. It names a server that has no agent, until that one is barred |
| `agents` | 11,190 | Agents of 0.8.0 call through the kernel's faults at level 6 |

## Why so few lines went

The aim was 3,000 fewer lines of shipped Java, and the switch saved about 700. It deleted 1,070, and the moves and the nodes' new work for clients added the rest back.
A leader runs the same `Proposer` whenever it is not the anchor, and with it meets rivals, vetoes, full members and moved seats. Repair and the commands need its resends and redirects. A reading of it after the switch found no large part that only a storage server had used.
The next release can delete `legacy`, which has 1,500 lines, and the gateway's proposing below level 7.

## Tests that went or changed

The model that made the switch wrote this table.

| test | successor or reason |
| --- | --- |
| `SparesTest`, `SparedMembersTest`, `QueuedPromotesTest` | A caller no longer chooses whom to ask for votes. The tests of the package `anchor` cover the anchor's choice |
| `RoundTest`: the lifted ballot, and outlines | Deleted with both. `OldAgentsTest` checks that members still give them to old callers |
| `KeptStatesTest`: three cases on the size of cached states | One case, that a client caches no state at all |
| `KeyedWriteTest`: an attach whose route lost its state | No route loses one now |
| `ProvenWritesTest`: requests bring their own proofs | `OldAgentsTest` sends an honest old agent's messages by hand, for each service of `legacy`. `ForgedProofTest`, `FerryTest` and `RogueCallerTest` still send a dishonest one's |
| `CellStoriesTest`, `DeferredAttachTest`, `RivalsTest` | They ran with a proposer, and now with leaders and the anchor too. A member that a client cannot reach is then cut off from the others as well |
| `CellStoriesTest`: a lost reply to a promote, and a forgotten key | Stricter through leaders: both get their first answer |
| `DeferredAttachTest`: a promote for epoch 9 behind other writes | Weaker through leaders: it is `unknown`, and was refused. The known issues list it |
| `RivalsTest`: a poller of 0.7.0 | Such callers are refused |
| `RivalsTest`: three expected failures of far callers | They pass through leaders, and are no longer asked of a proposer |
| `RoundsTest`: counts of round trips | Upper bounds, which now count the trip to the leader and those among the members alike |
| `RoundsTest`, `OwnPromoteTest`: four promotes whose takeover was not known to be theirs | Stricter: they are answered, where they were `unknown` |
| `RoundsTest`: slow replies, and members that answer now and then | Ran with a proposer only, as the second ended as `overloaded` through a leader. It now passes with both |
| `AttachGuardTest`: two counts of questions | A leader that knows the server asks nobody. The other counts an operator's tool |
| `WatchTest`, under loss | A node writes, with its own driver in 2 s as before, or through a leader in 10 s |
| `FollowTest`: a few silent nodes hide a volume | Repair is stopped, since one new member in reach now suffices to read it |
| `KeyedRequestsTest`: values for a server with no copy | It gets none, in every try |
| `KeyedRequestsTest`: a forgotten grant beside an attach | The attach now ends first. A new case races them, and allows no refusal |
| `SilentClusterTest`: a creation | `FAILED` and not `UNKNOWN`, as nothing was ordered |
| `DrillTest`: real members answer the warm-up | The warm-up has stubs of leaders, which `RehearsalTest` runs |
| The planted bug "a takeover that times out is called not applied" | "A try that times out is called not applied" |
| `testing/interop/upgrade`: old callers fail over at the new level | They are refused and named, and fail over once upgraded. New callers no longer call old nodes |
| `paxos/refused-retry-reads-anew` | It wants the same answer twice, and no longer wants values in it |
