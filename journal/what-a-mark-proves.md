# What a mark proves

Up to 0.5.0 a start set aside every log that did not match its mark. But a mark can be the stale one of the two. [One start under another user](bugs/stale-mark-voids-good-disks.md),
or [on an old copy](bugs/old-copy-voids-real-folder.md), then emptied every node.

## The options

| for a whole log that does not match its mark | loses data | rejoins unaided | |
| --- | --- | --- | --- |
| Set it aside | yes | yes | The bug |
| Refuse to start | no | no | A node on a truly old disk would wait for an operator |
| Act as if rebooted | no | yes | Several old disks in a cell would vote, where the mark had shown them |
| Go by what the mark proves | no | yes | Chosen |

None was timed, since the choice is made once, at a start.

## The cases

- **The mark is of the log's own run, and the log ends before it.** That run synced something that this log lacks. It is void.
- **The log has had the mark's run, and has gone beyond it.** The mark is stale, and the node acts as if rebooted.
- **The mark is of another log.** That log had other seats, so this one's lack nothing. The node acts as if rebooted.
- **The mark is of a run that this log never had.** Either this log is an old copy, or the mark is from a mistaken start on one.
  The two look the same: a shared past, and a later run that is missing here. So the rows are kept, and the folder counts as a copy. Its witnesses confirm it or find it old.

A mark had no room for the log's id, and 0.5.0 must still read it. So half of each frame's stamp is now half of that id.
Two branches of one log that end a frame at the same position now share its stamp once in 2^32 cases, where it was once in 2^64.
