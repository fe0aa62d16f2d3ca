# A server that was added beyond a cut was refused as unknown

**Found by** a model that tested attaches under partial cuts.

**How it showed.** Nine nodes were cut 5:4, and `add-servers` was confirmed on the side of the four. A keyed attach of the new server on the other side was refused as `no_such_server`. Its key stayed refused after the heal.

**Cause.** An upload passes over silent nodes, and tries up to 64. The search asked only the first 7, and took 4 denials as proof. The two sets need not meet.

**Fix.** The search asks the same 64 nodes, and calls a server absent only if at most 3 of them have not denied it. A member's word that the server is admitted also overrules the denials.
The asking party adds the later nodes from its own list. A longer list in the reply would have made 0.5.0 clients refuse more often, as they stop at 4 denials.

**Cost.** While 4 or more of those nodes are silent, as when a zone is down, an attach of a mistyped server ends as `no_majority`. A name that the first node lacks is sought on up to 64 nodes instead of 7.

**A second fix.** The first 64 began with the asker's seeds, so the two sets could still miss each other. There were four ways, each found by reading and shown by a test:

| The server was on | Now |
| --- | --- |
| An operator's seeds, beyond the first 64 nodes | An addition is also confirmed on four `Keepers`: 64 nodes that depend on nobody's seeds |
| Three nodes, and one that joined through them | Only a node that is past its introduction counts as a copy |
| A node that the asker's list lacked | Each denial names the keepers that its node knows of, and the search adds them |
| Any four nodes but the seeds, when a volume was created on it | A creation makes the same search. Without proof it fails, and is not called bad input |

Asking every node would need no keepers. But it costs 2,800 requests for each mistyped name, and four dead nodes anywhere would leave it unanswered.

It costs an addition a second upload. In a cluster of over 64 nodes, `add-servers` exits with 4 if it reaches fewer than four keepers.

**What is left.** Commands, clients and nodes of 0.5.0 keep the old rules. Above 64 nodes, a node that joins through four others beyond a cut can be a keeper there before the other side hears of it. That was found by reading, and then shown with 84 simulated nodes and six newcomers.

**A fix that failed.** We had a newcomer introduce itself to keepers only, so that every search would hear of it. The 84-node case then passed.
But a newcomer that reached 23 of the 84 nodes, three of them keepers, was no longer introduced, and until then it defers its votes for attaches. One new node and one cut would do for that, where the bug needs several newcomers. We took it out.

**Not built.** A second introduction, to keepers, that only additions wait for. It needs a stored row and a new answer. Or an addition could need most keepers, but then it would fail while many listed nodes have yet to start.

**Tests.** `AttachGuardTest.aServerThatWasAddedBeyondACutIsNotRefused`, and the five tests after it.
Of those, `norDoNodesThatJoinedALargeClusterBeyondACut` is an expected failure.
