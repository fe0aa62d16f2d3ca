# Level 5: requests name their caller's level

## The problem

Agents and Java clients count votes themselves, and readers refuse bytes that they do not expect. A node could not tell which release a caller had, so no reply could ever gain a field.
Each new fact got a twin method or a row beside the state. By 0.6.0 there were 81 methods in 46 files, and about 560 lines served only releases before it.
Rejoining and refill need new fields in the very replies that a promote counts.

## How a request names its level

A node of 0.7.0 must serve callers of 0.6.0, and the reverse, with no handshake before a promote.

| option | verdict |
| --- | --- |
| A flag in the packet's header | 0.6.0 drops a packet with an unknown flag |
| A new envelope once the cluster is at level 5 | Old callers could not be named before `finish`, when the names are of use |
| A pattern in the exchange id | It is inexact, and one-way requests have no id |
| **The top bit of the priority's byte, and one more byte** | Chosen. 0.6.0 reads the two bytes as one varint, whose value is unchanged for level 5 |

It costs each request one byte. A node of 0.6.0 cannot read a request of level 6, which it need not.
New messages and stored forms carry tagged fields (`wire/Fields`), which a reader keeps even if it does not know them.

`MethodCode` lists every method, and the codes that are retired. A test fails if a code that was ever released is in neither list.
A table in the manual with a test to check it would have changed no shipped line, but it would be a second copy.

## What the level does while old callers are known

Safety does not depend on this. A caller that is stopped or cut off is not heard, so members must deal with an old caller at any time, and they do so cell by cell.
But level 5 costs an old caller something: a cell with a refilled member turns it away until that member is swapped.

| option | verdict |
| --- | --- |
| Refuse every old caller at level 5 | An overlooked agent would learn of it in the middle of an outage |
| Rise unasked after 10 s, as before | Nobody has then chosen to leave the known callers behind |
| Have `finish` refuse while one is known | The steps for 0.6.0 upgrade the agents after `finish`, and scripts follow them. One stray command would also block it for minutes |
| **Wait when unasked, and obey `finish`** | Chosen. `finish` names the callers, and `upgrade callers` is there for a script that wants to wait |

The unasked rise also waits for a minute. An idle client asks some node only every 45 s, so after a cold start the old 10 s would have passed before it was heard (`OldCallersTest`).

A node notes an old caller with one look-up by session, and does nothing for a new one. Its vitals carry five names.
With 3,000 nodes even those could pass the 512 KiB of a message, so a survey that is sent on carries 20 names once.

## Deleting the code for older releases

Nodes cannot tell a caller of 0.5.0 from one of 0.6.0, so each guard had to go in a way that gives such a caller no wrong answer.

| what went | what an older program meets now |
| --- | --- |
| Checking an old creator's claim against the shard's era | The claim gets no answer. Deleting the check alone would have let it reuse epochs after a restore |
| Counting a node that lacks a method as agreeing, for tokens, bars and clocks | It counts as silent |
| The comparison and the search of 0.4.0 | They are not understood, and their codes are retired |
| Writing the folder's note of 0.4.0, and backups in format 2 | Both are still read |

The flags in the transport that tell 0.4.0 from 0.3.0 stay, and so does an empty list in the census, since 0.6.0 expects them.

## A cluster that is stopped below level 4

0.6.0 raised such a cluster once most nodes had answered on it, so that a dead machine could not hold it up. Now every node must answer.
The branches that kept a bar from succeeding beside nodes of 0.4.0 are gone, and a silent node may be one of those, running beyond a cut.
The price is that an operator has to remove a dead node first (`UnfinishedUpgradeTest`).

Until it has risen, such a node may have to go back. Two places still ask whether the level is below the oldest, so that it stores nothing that its earlier release would refuse: the saved index of names, and the catalog's amendments.

## With the real programs

A model that wrote none of this ran `.ci/upgrade` once, on three busy cores, before rejoining and refill were built. Nine nodes went from 0.6.0 to 0.7.0 one by one, and four went back and forth.
Of 99,776 operations, `tidepool verify` found no broken promise. Agents of 0.6.0 made 4,824 of them, and all were answered.
`status`, the metric, `upgrade callers` and `upgrade finish` named the old callers. An agent and a Java client that had been stopped throughout failed over at level 5, and 0.6.0 refused a folder of that level.

The run still failed, with 26 findings that an epoch went back. All were repeats of refusals, since the history has none without those. The five that it printed were traced, and the judge was at fault.
A caller abandons a try that was refused, and a new node answers its retry with the current record. A node of 0.6.0 then repeats the first refusal, which is older, and which the caller never saw.
The judge now dates such a repeat from the first try, if old nodes still run and there were several tries.

A `recover` of 0.6.0 was turned away, with a message that names the release to use. Its `restore` still runs.

## The full size, after an upgrade

36 nodes of 0.6.0 took 2,000,000 volumes, and were then restarted one by one on b7f16af3, which took 122 s with the rise to level 5. The full `waves` of seed 9703 followed (`replay --upgrade-from`).
All 236,184 operations were answered, and the verifier passed them. The demo passed in the same way. The machine also ran the tests, so the waits say nothing. All callers were of the new release.
