# The simulator: random faults, and a way to know that they bite

## The problem

A wrong answer in this protocol needs several rare things at once, such as a write that only four members heard, a
restored disk among them, and a reader who meets the other three. Process tests almost never line those up. The model
check does, but for a model, not for the code.

The first version passed 2,000 seeds at its first run. That could mean sound code or harmless faults, so the measure
became planted bugs: how many seeds it takes to notice a rule that was removed.

## Decisions

**Two levels.** A seed on one cell costs about 10 ms of CPU time, and one on whole nodes about 200 ms (on a shared
machine). Consensus bugs can need thousands of seeds, so they are hunted without the heartbeats and gossip.

**An all-seeing judge, besides the verifier.** The network shows the judge each vote that a member sends, so it
knows every cell's true states without a hook in the product. It stops a run at the first stale answer or second value
for a slot. The history verifier sees only what clients saw, and is kept because it shares no code with the system. It
is the check that caught the planted takeover bug, since a takeover carries no id to follow.

**A slot is judged by its votes.** At first the judge heard only the drivers' announcements, and it missed promotes once
those were announced late. Counting votes is stricter: a slot is decided from its fourth vote, even if no driver learns
of it, and an announcement must agree with the votes. The slowest planted bug went from seed 4,736 to 1,457, though the
protocol changed too. There are two costs. The judge now restates the rule for quorums, so the two bugs about suspect
seats are caught for breaking that rule, and only their earlier stale answers (seeds 477 and 2,512) and the model show that
the rule is needed. And for a while every announcement counted as "decided again by another driver", so the test that
requires that situation could not fail; it now takes a second ballot.

**Bugs are planted in a copy.** Switches in production code were never an option. Each bug is a text edit, compiled on
its own and loaded ahead of the real class. The price is that an edit can stop fitting, which the command reports.

**Progress is tested with the faults still on.** Healing everything first would not test the promise, which is that four
reachable members are enough. One new client gets clear links to a bare quorum and to nothing else.

## What it took to catch them

Uniformly random faults caught 19 of the first 23 bugs within 3,000 seeds. The entries are first failing seeds, so each
is one sample; a dash is a miss within the number of seeds in the heading.

| faults | disk behind its mark | light promise not written | light promises forgotten | six answers suffice |
| --- | --- | --- | --- | --- |
| uniformly random (3,000) | - | - | - | - |
| with "amnesia", stalled accepts and instant restarts (3,000) | 31 | 741 | - | - |
| and fewer kinds of fault in most runs (10,000) | not run | 5,954 | 3,431 | 6,669 |
| and "blink in a duel" (100,000) | 2,282 | 32 | 327 | 4,519 |

"Amnesia" lets only four members hear the next writes, then has up to three of them forget while the rest vanish. A
stall delays all copies of an accept together: with independent delays, two rivals hardly ever both get through their
first phase and then both win four votes. "Blink in a duel" restarts all members while such accepts are under way.
Fewer kinds of fault for each run helped the rarest bugs, and seems to have cost some of the common ones.

## Planted bugs

All 27 of 0.3.0 were caught. Those planted since are on the pages of the changes that they guard. Any change to the protocol deals the seeds anew, so read the numbers as orders of magnitude.

| bug | level | first failing seed | caught as |
| --- | --- | --- | --- |
| a vote is sent before it is synced | cell | 101 | a stale answer |
| a read shows a vote that is not synced yet | cell | 31 | a stale answer |
| the log reports a sync when it has only written | cell | 32 | two values for one slot |
| a light promise is sent before it is written | cell | 2 | two values for one slot |
| a rebooted seat forgets its light promises | cell | 32 | two values for one slot |
| suspect seats count like proven ones | cell | 3 | a state that nobody decided |
| a quorum with suspects needs only six answers | cell | 3 | announced without a quorum |
| a disk that is behind its mark is trusted | cell | 1,457 | a stale answer |
| a node with no seat counts as an empty vote | cell | 62 | a stale answer |
| a read does not finish the open slot | cell | 1 | a stale answer |
| a read stays fresh across a change of seats | cell | 297 | a stale answer |
| a read joins a round that began before it | cell | 10 | a stale answer |
| a reply's id is not checked | cell | 28 | a stale answer |
| a member votes below its promise | cell | 2 | two values for one slot |
| a takeover is voted after a promise | cell | 8 | two values for one slot |
| a driver adopts the lowest earlier vote | cell | 5 | two values for one slot |
| a vote is cast in the wrong slot | cell | 1 | two values for one slot |
| receipts are ignored | cell | 1 | applied twice |
| dropping a receipt does not raise the horizon | cell | 57 | applied twice |
| a proposed write is refused without a slot | cell | 4 | two results for one request |
| a proposed write that times out is called not applied | cell | 2 | applied, but said not to be |
| a takeover that times out is called not applied | cell | 43 | the history is refuted |
| a driver never carries state to a member that is behind | cell | 6 | no progress |
| a cell is dropped when the catalog does not answer | fleet | 16 | dropped too early |
| a pointer is dropped before the catalog has the move | fleet | 7 | dropped too early |
| a second creator takes over a name | fleet | 1 | the catalog lost a volume |
| a disowned cell can still be claimed | fleet | 5 | dropped too early |

## After the switch to leaders

Every sweep passed on the new path, and that hid four places where the simulator had gone blind. Planted bugs showed each.

| blind spot | why | cure |
| --- | --- | --- |
| Credentials | The judge took the sender of a request for votes as a command's author. That is now always a node | It goes by who sent the try |
| Members that miss a bar | They heard only servers, which no longer ask for votes | They hear leaders' rounds too, and the anchor is often one of them |
| Light promises, and drivers with old routes | Only movers still proposed, so three bugs outlasted 3,000 seeds | In cells with no anchor, clients propose in two runs of three, as nodes and tools do |
| A write that is refused ahead of its caller's earlier one | The judge of order saw only what was applied | It sees refusals too. The bug went from over 3,000 seeds to seed 16 |

One older bug became harmless: since bars are [settled](lives.md), a member that fails to defer an attach gave no wrong answer in 1,000 seeds. It is now planted together with the loss of that rule, and caught at seed 151.

A hunt also took any failure for a catch. Two bugs were "caught" after 3,000 seeds by a stall that the sound code had too, about once in 1,500 seeds. A delay now counts only for a bug that is marked as one.

New faults: late copies of questions, members that are cut apart, an outsider that tries without asking, and a hostile ferry. That is a reader which gets each parcel, and delivers it late, elsewhere or altered.
It found no bug of the product.

No seed caught four of the new bugs. Each has a story test that stages its window, and we had not checked that those tests fail with the bug. They do, and `planted` now demands it: a bug can name its test in the list.

| bug | seeds tried | what a seed would need | caught by |
| --- | --- | --- | --- |
| A leader lets a write pass one that it left in doubt | 3,000 of `cell` | The first must then land through another leader | `TriesTest` |
| An answer to an earlier lean round counts | 4,000 of `cell` | Three late answers, with a rival's write in between | `LeanRoundsTest` |
| A member votes in the ballot of the anchor's earlier life | 60 of `fleet` | Requests that outlast the anchor's restart and proof, in a slot that nobody else closes | `AnchoredAcceptorTest` |
| A bar closes no slot that shows only a promise | 60 of `callers` | A proposer that saw the vote of a disk which was then lost | `CountingLivesTest` |

These tests show that each rule is kept. Unlike a seed, they do not show the wrong answer that would follow without it.

## Bugs found in the product

The first three have a story test, which fails without its fix.

1. **Two first states for one catalog shard** (5 of 2,500 fleet seeds, once founding ran in bad weather). Rival founders
   rely on getting the same seats. A node that rebooted between their offers gave the second one a new seat, and they
   installed different states for slot 0. A node now repeats a first seat across reboots. A node that is *wiped* between
   the offers of two founders at work at once can still cause this; the scrub reports such a shard.
2. **Seeds that were all wiped at once never rejoined** (1 of 800). They knew only each other, and the nodes that
   compared rosters with them went away without a word. They never announced their new incarnation either, so repair
   renewed their seats without end: one cell reached generation 2,351. A node now invites any peer that has no roster.
3. **A drain that could not succeed starved a cell's other chores** (2 of 800 left an unnamed cell behind; one was
   traced). A failed drain began again at once, so the chore that would have dropped the cell always found it busy. It
   now waits 2 s.
4. **Nothing bounded how long a leftover cell stayed** (1 of 6,000). Members that are not a cell's first driver scrubbed
   it with a chance of 1 in 16 in each pass, and one such row went unvisited for 330 s. They now take every 16th pass.

No seed has shown a wrong answer or a lost write.

## False alarms

- 4 of 100,000 cell seeds made no progress. A move settled during the test of progress and the former members forgot the
  cell, while the simulator's discovery still gave the old location. The product drops a pointer only once the catalog
  has the move, and the simulator now does likewise.
- 2 of 8,000 fleet seeds never healed. A power cut had erased all word of a swap, and the seats before it needed an
  operator to vouch. The simulator had asked that question of the seats after it.
- 1 of those 8,000 ordered a drain through three seed nodes that were all dead.
- 1 of 6,000 never healed. A creator outlasted the retention, which the simulator cuts from minutes to seconds, so a
  node gave up its unused seat. With three more disks lost, that cell was beyond the stated bound.
- 1 of a later 100,000 cell seeds ended the test of progress with "unknown": clients left over from the storm decided so
  much meanwhile that its receipt was dropped. That answer is allowed, so the test now asks once more, and the seed passes.

## Long runs

| run | result | time, on a shared machine |
| --- | --- | --- |
| 100,000 cell seeds | clean but for the last false alarm above: 1.6 million slots, 127,000 of them changes of seats and 29,000 takeovers. Progress was shown with exactly 4 members in 81% of seeds, and was not owed in 1.5%, which had lost too many disks. | about 17 minutes of CPU time |
| 100,000 cell seeds, on the final protocol and judged by votes | clean: 1.5 million slots, 119,000 of them changes of seats and 30,000 takeovers. Progress with exactly 4 members in 82% of seeds, and not owed in 1.4% | 23 minutes of CPU time |
| 1,000 fleet seeds, likewise, at `71a37a9` | clean | 4 minutes of CPU time |
| 2,000 fleet seeds, after all four fixes | clean | about 5 minutes of CPU time |
| 2,800 nodes, 10,000 volumes, one seed, before fixes 1 and 4 | clean | 4 min 46 s, in a 15 GB heap |
| the test suite's 3,000 cell and 200 fleet seeds | clean | 48 s on 2 cores |

## Not covered

The sealed transport, the gateway and real files are outside it. Tasks take no virtual time, so it says nothing about
speed or overload. All parties share one clock rate. Request keys, credentials, bars and watches have
[a level of their own](simulated-callers.md). At fleet level, progress is required only after the faults end.

## Large states

0.4.0 quarantined every member of a large volume whose nodes had lost their network and then their power, because one reply encoded an outline as a state.
The simulator missed it. Only a tenth of its runs could make a state large, and few of those had an unwitnessed seat as well.
Now 70 small puts come first in a third of the runs, and the loss of the network before the power is a disaster of its own. Both rows are `fleet` seeds on `5428508`:

| simulator | answers from an outline | result |
| --- | --- | --- |
| as released | 23 in 200 seeds | clean |
| with both changes | 529 in about 130 seeds | 10 seeds fail with "an outline was about to be sent or stored as a state", the first of them seed 28 |

`SimulatorTest` now fails if its sweep no longer gets an outline from an unwitnessed seat.
