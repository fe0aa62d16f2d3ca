# A trial of the manual

## The problem

Each fix had added a sentence to the manual, written with the code in view. We did not know whether the manual alone was enough to understand and run a cluster.

## The trial

The reader was a model that had seen no source and no journal. It read the README and `docs/`, and wrote down how a failover, a reboot and a drain work. It then worked from a fresh clone, and only after that read the source.
No person has tried the manual. The model read every page in one go, which a person would not, so this is an easy test. The same model then edited the manual, and no fresh reader has tried the result.

## The explanations

| subject | what the reader wrote | what the source says |
| --- | --- | --- |
| Failover | The secondary's client sends one message to five or six members, which vote at once and sync. Four equal votes decide. The old primary is stopped by its mirror, which refuses the old epoch | Right. It left out that a member which may have missed a revocation gives only a promise |
| Reboot | With no mark, the node asks its witnesses, and counts only in a quorum of five. Its partners sync its boot number, and it then counts in full. Its seats are renewed later | Right in outline, with one error. The manual said that the boot number is "higher than any that it has used". An old disk cannot know that, so the reader guessed a clock. It is a counter on the disk, and a node that hears of a later one draws again as a suspect |
| Drain | Members swap the node's seats away, and the node keeps each row until the new members and the catalog have the move | Right. But it took "except in cells that have a silent member" to mean that those are skipped. Any cell that lacks a member is mended first. It knew neither that a drain outlives its command, nor that seven nodes must stay |

The reader could not tell whether a rebooting machine keeps its seats. One page described only a node that still had them, and another said that a silent machine is repaired at once.
On the real cluster, a node that was stopped for 30 s came back with 8 of its 13,662 seats, and had them all again within a minute. That was the largest gap, as it is the commonest reboot.

## The commands

Each ran once, on four shared cores. The cluster had nine nodes on loopback, from the unpacked archive. The systemd steps and `mvn verify` were not run.

| task | result | stumbles |
| --- | --- | --- |
| `./tidepool demo`; the package | 78 s with the build; 12 s | None |
| Deployment | Healthy | Nothing put `tidepool` on the path. One page advised one node for a machine, and another one for a core. Each node showed 12,700 seats with no volume, where the manual aims at 5,000 |
| Replace a disk | Ready 4 s after `up` had returned | The runbook said neither where the data folder is, nor how to ask `/readyz` |
| Drain and remove a node | 26 s for 12,742 seats | Adding and removing were one block of commands. The runbooks omit `--cluster`, which deployment always gave |
| Reboot, by deleting the mark | Rejoined within 2 s | Its seats had gone. The log said that they count in full, and in the next line that they need a quorum of 5 |
| Back up, fail over, and restore into a new cluster by claims | Both volumes came back with the true primary | `tidepool init --for-restore` fails as typed. Given to only the first of deployment's two runs of `init`, the option does nothing: a volume then began in epoch 1. The first run's output does ask for it again |
| The supervisor's example | As printed | It did not say why a new volume shows epoch 3 |

The log's line and the forgotten option are [known issues](../docs/known-issues.md).

## The words

| trouble | example | what we did |
| --- | --- | --- |
| A pronoun or a possessive with no noun | "A server's reads and watches too." "What they gave works unless there was one." "Three may be." | Named the noun, or made a table |
| One word with several meanings | *Whole* was said of cells, copies and backups. *Mark*, *claim*, *floor*, *spare* and *held* each had two or more | A copy is *complete* and saves a *flag*. Most other second meanings became plain words |
| Terms with no definition | *Gateway*, *host*, *echo*, *hint*, and *epoch* in the README | Defined or dropped them |
| Rules in the order in which they were added | Bars, revocations, deleted names, the known issues | Stated the purpose first. The causes of exit code 4 stood in four places, which disagreed on whether three silent nodes are too many |
| Timers that no user can act on | Repair's order of proposers, ballots' waits, echoes | Moved them to the journal, under "Details as of 0.7.0" |

Some words keep two meanings because commands and messages use both: *key*, *hold*, *renew* and *drain*. Renaming those would break scripts.
