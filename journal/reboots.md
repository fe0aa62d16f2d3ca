# Proving a disk after a reboot

## The problem

In 0.3.0 only the mark in shared memory told a node's own disk from an old image, and a reboot erased it. Every seat of a rebooted
node was then suspect: it counted only where all 7 members answered, until consensus had renewed it. After a zone's power cut at full size,
86 of 88 nodes returned on good disks, and 79,144 cells still had no quorum. The others took two minutes to renew. A cell that waits is
not repaired either, so the rule lost data: three reboots and four disk swaps, none overlapping, lost 17 cells.

The cause was the design. It proved 4,600,000 seats one by one, where there were only 88 disks to prove.

## What was built

A node syncs a counter twice a second and then tells 9 witnesses. After a start it asks them. A witness that heard a later tick shows the
disk to be old. Three that heard its last ticks confirm it. The node then fetches from its partners what its last second could have held.
[The manual](../docs/disks.md) has the rules, and [reboot-model.md](reboot-model.md) the search that shaped them.

## Options

| question | option | outcome |
| --- | --- | --- |
| How do witnesses learn of a tick? | A vote waits for a witness's acknowledgement | Exact, but a vote would wait for something new, and nodes that cannot reach each other could not vote. Not built |
| | Acknowledged ticks, with no waiting | Twice the messages, and the node cannot use the knowledge, since the image would hold it too |
| | One-way ticks | Chosen |
| How many must confirm? | Half of the witnesses | With 7 nodes, 3 dead leave 3 of 6. In a zone behind a cut 3 of 8 are left |
| | Three | Chosen. Quorums already assume at most three old disks, so those cannot confirm each other |
| How is the last second made up for? | Each seat waits for 4 partners | With 3 members gone there are only 3. It also misses a round in flight |
| | Adopt a partner's vote as one's own | Breaks true disks: it casts a vote below the floor that a rebooted seat must keep |
| | Keep it as hearsay | Chosen. A proposer must adopt it, but it counts toward no decision |
| What do other nodes see? | A new incarnation, and gossip that the old one is good | Every node would recount its cells twice for each reboot |
| | The same incarnation, with serials skipped | Chosen. To others a proven reboot is a restart |
| A reboot may lose unsynced promises | Sync every promise | A second sync in every primary's promote |
| | Number the ballots by boot, or keep a dirty flag on disk | Clients of 0.3.0 know no such ballots. The flag costs a sync on the first promise after each quiet spell |
| | Keep the floor, and let the scrub renew such seats | Chosen. A clean stop avoids it |
| Clients of 0.3.0 drop a reply with new fields | Negotiate a version for each caller | State for 40,000 callers, for a rare case |
| | Send the reply twice, first as they can read it | Chosen |
| How is a restore from files noticed? | The change time of a file | `chmod` and `chown` change it, and containers do both |
| | A note that names its own inode and birth time, made anew each minute | Chosen |

## What the independent check broke

The first version passed its own stories, the model and 200 fleet seeds. A checker who had not written it then found these.

| finding | my wrong guess | now |
| --- | --- | --- |
| A node hung, a copy of its folder was confirmed elsewhere and voted, and the node woke and voted too: **two primaries** | That a confirmed copy is a moved folder. The witnesses prove that it is the latest, not that it is the only one | A copy, or a disk at a new address, is at best suspect. A witness also tells a node whose branch was superseded |
| Two old disks and three members that had been cut off before the images made a quorum of five: **wrong answers, where 0.3.0 was safe** | That two unwitnessed old disks need a coincidence. They need only the cut that the test makes anyway | A disk is unwitnessed only if three witnesses have rebooted too. Otherwise it is suspect |
| Seven copies ran without a vote, and the real disks were then all found old | That a node which gives up on a proof may tick for its new incarnation | It ticks once a cell names one of its new seats |
| A restart, while the fourth member was late, made the doubt permanent | That every start replaces the point that is in doubt | A start with a whole mark keeps it |
| A second power cut 1.3 s after the boot left nodes unwitnessed | Each change of the finding ticked at once, so three ticks could pass between a witness's saves | Ticks keep their spacing |
| A small zone kept dead witnesses | | Live ones are added for them |

For the second, changing the quorum rule was tried on paper: count unwitnessed seats leniently only if there are four. A node whose proof
then arrives late would take a quorum away, so the evidence was changed instead.

## What real power cuts broke

The same [four cuts](scale.md#power-cuts-under-040) were played three times on 36 machines. No answer was wrong in any run.

| run | from a start to a trusted disk, median | what was wrong |
| --- | --- | --- |
| 1 | 7.4 to 9.2 s | The gateway's start and the warm-up took the two cores and the compiler's queue. On an idle cluster a zone took 10.4 s, 9.5 without the warm-up, and 3.9 without both. They now wait for the first finding |
| 2 | 3.7 to 4.3 s | **4,285 cells stuck.** The zones lost power half a second apart, and one node of the last had only two confirmations. It kept five witnesses in its zone, and three nodes there were lost. It now keeps six |
| 3 | 3.3 to 4.1 s | None stuck |

Between the first two runs, requests to partners also grew from 100 cells to 500. By itself that made no clear difference. In the first run the dead nodes were never brought back, so 254 cells lost four members, and
the last cut left some 3,600 more with four members that were not all proven.

The simulator had found neither fault. Its nodes have no gateway, and its power cuts struck all zones at one instant.

## What cannot be had

A power cut with three members lost, and an old disk whose later ticks only those three heard, look the same to everyone who answers. The cell must commit in
the first, so it answers wrongly in the second. [The promises](../docs/disks.md#limits) list the forms of that.

The other way round, the last node of a shutdown that takes seconds has no witness of its end. It looks like a cold image, so with three members also lost its cells wait
for `vouch`. Judging such a node by its last vote would let them commit. It would also trust every image from any time after its witnesses fell silent, so it was not done.

Ticking less often while no vote is cast would make an idle node cheaper. It would widen the second in which an image goes unseen to the length of the pause, and a
node in service is never that idle, so it was not done either.

## The soak

Each run had 20,000 volumes and about 590,000 operations on 8 cores, at a load of 20 or more. Every history verified. The last column is the last `status` of the run, in which no cell waited for an operator:
each one without a quorum had fewer than 4 seats left. Whether each had really lost four disks was not traced.

| commit | seed | nodes | unanswered | cells lost |
| --- | --- | --- | --- | --- |
| a481f69 | 73019 | 15 | 45 | 4 |
| a481f69 | 90417 | 15 | 70 | 7 |
| a481f69 | 46411 | 15 | 2,223 | 236 |
| a481f69 | 31877 | 33 | 25 | 0 |
| ac36da7, with a higher floor for cells at risk | 73019 | 15 | 562 | 0 |
| ac36da7 | 46411 | 15 | 223 | 12 |

Four earlier soaks at 5f5ba12, before batched repair, verified too. Seeds 73019, 90417, 58213 and 31877 left 7, 51, 223 and 43 operations unanswered, and the census counted 0, 88, 6 and 0 cells without a quorum.
