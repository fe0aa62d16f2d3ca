# One judgement of a cell

## The problem

Inspection had 5,859 lines with its commands, more than the acceptor and its log. Each wrong verdict of `what-if` had been fixed by a class of its own,
with its own loop over the other members' rows. A scan worked out a cell's health up to four times. We aimed at one census, one audit of the catalog, and 3,400 lines.

## What was built

`World` reads a survey's scenario, and gives a `Judgement` of any state: the cell's health now, its health after the stop, and the copies that it would lose.
It sends no message. A caller that knows more passes that in, such as which members have just shown their seats or are quarantined. A cell that only the catalog knows gets a `Judgement` too.
`CellCount` has the rules for when a member may believe its own row, and `Recheck` does the asking. No message changed.

| step | lines saved |
| --- | --- |
| One judgement, and one loop for the four kinds of doubt | 163 |
| One pass for a node's two counts of its shards, one sweep of the catalog for drains and rollouts, and one queue for callers that share a run | 146 |
| The advice on rollbacks and the catalog's room moves into `Advisor`, and facts are read in one way | 23 |

**That is 332 lines, so the aim was missed by over 2,000.**

## The wrong guess

We took the seven audits for copies of one idea. They prove different things. These merges were rejected on paper:

| merge | why not |
| --- | --- |
| `status` uses the holders of [a list](listing.md#a-cell-that-no-node-shows) | A holder only has a row. A former member's pointer would pass for a seat, and hide a cell whose members were all wiped |
| A list uses the audit of `status` | One member makes that audit, by its failure detector. It also fetches whole rows, where a list needs one bit |
| A drain is proven by a survey | A survey needs no quorum, so its shards may be behind. A drain reads the shards and cells linearizably |
| A survey uses repair's running counts | Each node keeps them by its own failure detector, so they [do not add up across a cut](status.md#counting-cells-the-asker-names-the-world) |
| The metrics come from a survey | Every scrape would make [all nodes scan](status-advice.md#one-rule-for-a-cells-health). Both already go by `CellHealth` |
| Members send their doubtful rows, and the asker judges them | This would end the rules about which member counts. But commands of 0.6.0 add up the nodes' counts, so both designs would have to ship |

Much of the rest is no census at all. Of the package's 4,907 lines, 1,565 make the documented words and JSON, and 846 are messages.

## Measured

Nine node processes and the command shared four cores of a busy machine, without the optimizing compiler. Times are in milliseconds, and include the command's start.
The two builds took turns on the same data. The small cluster had three calls for each figure, and the large one had six. The later build also has other changes, outside inspection.

| volumes | command | before | after |
| --- | --- | --- | --- |
| 1,000 | `status` | 342 to 397 | 393 to 463 |
| 1,000 | `what-if node:n1` | 424 to 507 | 431 to 531 |
| 1,000 | `what-if rack:r1` | 456 to 471 | 428 to 490 |
| 60,000 | `status` | 393 to 502 | 470 to 573 |
| 60,000 | `what-if node:n1` | 1,742 to 2,223 | 1,212 to 1,435 |
| 60,000 | `what-if rack:r1` | 1,750 to 2,472 | 1,076 to 1,383 |

`status` was about 50 ms slower. It reuses the last scan in these runs, and the cause was not traced.

The commands of both releases then asked eight nodes of 0.6.0, four of each release, and eight new ones, with a ninth node down and one volume on a sole copy.
Six questions to `what-if` and one to `status` got the same verdicts and counts in all six pairings.

## Details as of 0.7.0

**Volumes.** One member counts each volume. If any member finds that a volume would lose its last copy or its quorum, it compares rows with the other members, and reads the cell if their votes differ.
The stop is judged unsafe unless that check disproves the loss. The cell with the least slack gets the same check, even if it is a catalog shard. A cell that is checked may appear in two counts.
A cell that an interrupted `create` or `restore` left behind counts as a volume, unless the catalog answers in time that no volume uses it.
