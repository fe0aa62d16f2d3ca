# A check of the promises for 0.7.0

A model that had written none of the code recorded calls to real processes under faults, and judged the record. It also wrote this page.

## Method

There were 12 nodes in three zones, 6 agents, 4 Java clients and 245 volumes, on seven shared cores that were 28% idle. Three volumes were hot, and eight were deleted and created again and again.
Every operation went through Java, an agent, HTTPS and gRPC, with keyed retries, watches, lists and bars. Up to three faults ran at once: kills, pauses, one-sided cuts, loss, delay, duplicates, reboots of nodes and zones, and drains.
Each wipe, old disk, clone or unmounted disk waited for `/readyz` after the last, so the long run had only 12 of those.

The checker shares no code with the product. It searches each volume for a legal order, and checks epochs, keys, watches, lists, bars and retry hints. It caught 51 of 51 planted faults, of 17 kinds.
Two rules that had been loosened for this release were made strict again. An `unbar` explains one raised epoch, and none after it has finished. A retried refusal must show a record that was current during that try.

A try counts as *reaching a quorum* if, until its timeout of 3 or 5 s would end, its caller had a path both ways to four trusted members, or to five with unwitnessed ones. Members came from `explain` and standings from the metrics.
Where the members were unknown, the worst seven nodes were assumed. Not judged were creations, deletions, tries amid loss, delay or bursts, and 1,268 that met a closed port or a stale connection.
After 25 misses in the first minute, all on reused names, the judge also left out callers whose volume may have been deleted since their last answer: the promise is for a client that knows the location.

## Results

| | 30 minutes at `0ae108d2` | 3 minutes at `6d8bb14a`, with no deletions |
| --- | ---: | ---: |
| faults | 337 | 17 |
| tries | 568,606 | 49,394 |
| wrong answers found | 0 | 0 |
| volumes with a legal order | 243 of 245 | 245 of 245 |
| tries that reached a quorum, all answered | 108,742 | 20,756 |
| of those, while no node reached another | 1,151 | 891 |
| of those, with exactly four members in reach | 63 | 150 |

**The search did not finish for two hot volumes**, with 88,442 operations. It found an order for their first 23 and 28 minutes, and then ran out of budget. Two more tries ran out of time.

**Leftover rows hold up `/readyz`.** For ten minutes at most 4 nodes were ready. `status` counted up to 5 lost cells and advised `vouch` and `recover`, though every volume answered. It named only reused names.
In simulation, one row that a creation or deletion left keeps a rebooted node unready for 39 s, not 3. The run had almost no calm that long. All nodes were ready 37 s after the last fault, with no operator. That has [since been fixed](leftovers.md).

**8 of 11 drains did not end within 60 s** amid the faults, which was not traced.

Upgrades, recovery, key rotation, full disks and the promises about scale were not tried. A reboot here loses the mark, but no unsynced write.

## Rejoining, refill and swaps

A model that wrote none of them checked [the cures for the losses in chaos](chaos-losses.md): old disks that refill, refills that resume, rejoining beside refilled seats, the finishing of half-voted swaps, and the resending of fragments.
Reading found no fault in them. It found two beside them, both fixed: [a returning disk that lacks a bar](bugs/returning-disk-lacks-bar.md), and [a revoked token that an old disk let through](bugs/removed-server-token.md).

It then ran the soak once, with seed 31907, for 13 minutes on three shared cores. That build lacked the token's fix. The 18 rounds had 4 old disks, 3 clones, 8 wipes, 2 blackouts and 2 drains, with cuts and late packets between them.
All 101,372 calls kept every promise. The nodes logged 58 refills, and found a disk old 7 times. The cluster was whole at most 14 s after each round's faults. Only one bar held, so the run says little about bars.

Two runs of the rolling upgrade, both with seed 1, left two things unexplained:

- **A drain stalled.** In the first run, on a build from before those cures, the last drain made no progress for 90 s with 23 of 3,132 rows left. A restart ended it. The second run passed, with 93,996 operations.
  Its drain's last rows were leftovers of a name that is deleted and created many times a second, and their proof kept ending as unknown. We guess that the rival cell was gone each time before it was read. That is neither shown nor fixed.
- **A wiped node refilled nothing**, once, before these runs. The guess was that repair had replaced it first. But a node that stayed away for 15 s still refilled 1,178 of 1,344 seats.
  Stopping repair around the wipe is no cure, since no node refills then. The check is unchanged, and passed in both runs.

## After the speed work

A model that wrote none of the code ran the soak three times, each with a new seed, on six shared cores. **The judge found every promise kept in each run.**
The builds lack the later [fix of a recalled refusal](bugs/recalled-refusal-shows-old-record.md), a wrong answer that these runs did not show. With that fix, a fourth run of 90 s in three zones also passed (seed 81517, 22,486 calls).

| | 15 minutes at `1d13eacd` | 4 minutes at `1d13eacd`, in three zones | 18 minutes at `684df10b` |
| --- | ---: | ---: | ---: |
| seed | 58211 | 66403 | 74929 |
| rounds of faults | 38 | 13 | 45 |
| disks wiped, damaged, rolled back, restored or cloned | 21 | 8 | 28 |
| calls | 146,906 | 50,394 | 159,080 |
| bars that held | 7 | 3 | 8 |
| calls with a quorum in reach | 24,892 | 2,402 | 18,179 |
| of those, neither granted nor refused | 1 | 2 | 67 |
| longest wait until whole, after a round's faults and commands | 28 s | 4 s | 19 s |

A quorum counted as in reach if no link between a caller and a live node was cut, and at most three of the nine nodes had met a fault since all was whole. Only Java clients and agents were judged so, on volumes that are never deleted.
Of the 70 exceptions, 67 were writes that ended as `full` beside a full disk, and one was a barred server's promote. The manual lists both. Two were gRPC calls that failed in the transport just after their agent had restarted.
To test the judge, 50 answers of the first record were falsified, in five ways. It caught all.

**Half of the `bar` and `unbar` commands exited with 4**, 34 of 68. Most ran amid faults. One ran with every node up, a minute after a blackout, which fits the known wait for renewal.

**The longest waits were not traced to a cause.** The last run also recorded what `status` said meanwhile. In most of its long waits, one to six cells were short. We guess that creations and deletions had left them.

The model also read the changes to syncs, packets, look-ups, shedding, swaps and rejoining. It found no answer that is sent before its sync, and no check that is skipped.
Spaced syncs begin only at 2,000 packets a second on a node, which these runs may never have reached. Upgrades, recovery, HTTPS, supervisors and the promises about scale were not tried.

## Before the release

A model that wrote none of the code repeated [the first method](#method) with new seeds and a lighter load, on seven cores.
The later runs also revoke the tokens of a server, a reader and an operator, and the server's credential, and go on calling with them.

| | 30 minutes at `a8bfdef3` | 9 minutes at `bfff18ef` | 12 minutes at `a98dabab`, beside CI |
| --- | ---: | ---: | ---: |
| seed | 40417 | 93251 | 27583 |
| faults | 464 | 138 | 158 |
| tries | 387,694 | 142,785 | 178,535 |
| wrong answers found | 0 | 0 | 0 |
| volumes with a legal order and one record in each epoch | 245 of 245 | 247 of 247 | 247 of 247 |
| request keys answered more than once | 11,240 | 4,212 | 4,922 |
| watch events | 23,147 | 9,048 | 10,334 |
| complete lists | 438 | 201 | 211 |
| confirmed bars | 37 | 18 | 19 |
| tries after a confirmed revocation, none served | not tried | 10,106 | 12,887 |
| tries that reached a quorum | 93,477 | 40,062 | 51,136 |
| of those, unanswered | 0 | 0 | **5** |
| their p99 | 247 ms | 180 ms | 300 ms |
| cells that needed an operator at the end | **68 of 311** | 0 | 0 |

**From minute 24 of the first run, cells waited for a `vouch` though all nodes were up.** The judge reported 171 unanswered final reads, of 57 volumes.
Within 30 s a zone had rebooted twice, one of its nodes had been cloned and put back, and two nodes of another zone had rebooted. All but the first reboot came while no node reached another.
Each of the three cells that we traced then had a void seat, two suspect members and a third that had rebooted. Its quorum was seven, and it had six members.
The known issues list this wait. It still falls short of being available wherever a majority is in reach, and one lost disk was enough to stop a fifth of the cells until an operator came. [The running disks cannot settle it](void-seat.md).
The judge goes by the manual's quorum, so the table counts no try that needed more than five members.
We restarted the nodes on the kept disks, and the same number waited. Twelve seconds after a `vouch` every cell was whole, and a read of each volume fitted its history.

**The last run left five tries unanswered with a quorum in reach.** None was a promote. Four were keyed writes that began within 3 s of the end of a cut, as a node was wiped. The fifth was a keyed attach.
Only that run has the waits that follow the answers, and only it shared its cores with CI.

The judge caught 48 of 51 planted faults. The other three were planted in tries whose client was killed before their timeout, which it leaves out by rule. It caught all six that we then planted in judged tries, and three answers to revoked callers.

Six of the first run's nine drains did not end within 60 s. Three of those ran while the cells waited, and the others were not traced.
Upgrades, recovery, key rotation, `follow`, supervisors, full disks, floods and the promises about scale were not tried.

### Altered tests

The same model read the alterations of tests since `f1099b5c`.

| alteration | verdict |
| --- | --- |
| `Machine.standing` judges a refilled seat by its new disk | As strict. Only judges of progress use it, and it also ends an excuse |
| `Blackout` excuses a suspect seat that a swap had ended | As strict for every seat that still counts. It still catches three planted bugs of the witnesses |
| `Delay` | As strict in plain sweeps. `varied` excused a wrong refusal among rivals, and would have passed if every seed ended early. Both are mended |
| `BlockingCallsTest` skips jars of tests | As strict |
| The pattern of `packaging/check` | Weaker, as it let `/var/lib/tidepool-data` be made. Mended |
| The move into modules and three suites | All 1,865 test methods remain, and the usual and slow suites together ran every test class |

## Bars, tokens and early seats

A model that wrote none of them read the changes after `87df9d02`. It wrote the one fix below, which no other has reviewed.

| change | verdict |
| --- | --- |
| [The check for bars](proof-of-no-bar.md) | **It left a wrong answer, now fixed.** A rebooted member took the word of nodes that had missed a bar and were seated afterwards. In simulation, three of those and two old disks gave the barred server a copy. Spin's model seated only the voter late, and now finds it |
| [The check of tokens](proof-of-no-revocation.md) | Reading found nothing beyond the limits that its page lists. Its model has three members, so only one disk is ever away. We did not run that model again |
| [Catching up seat by seat](seat-by-seat.md) | Sound, by reading. A test fails if the seat does not wait for its witnesses. But 195 tests of rebooted nodes passed with three other guards removed, which the model lacks too. A new test fails then |

| altered test or judge | verdict |
| --- | --- |
| `MissedBarTest`, `ReturnedDisksTokenTest`, `CredentialsTest`, `RollbackCatchTest`, `RaceTest` | As strict or stricter |
| `WavesTest` | It counts for 2 s, where it counted for up to 2.25 s, against the same limit. So it is up to 278 swaps looser, and now measures what it meant to |
| `RemovalCostTest` | Weaker, as it excused any low count with seven nodes gone that called itself inexact. It now needs the exact count on 28 of 40 seeds |
| The fleet's report of cuts | It goes by the members from just before or after each cut, which is more exact |
| The fleet's judge and `rollout` case | Weaker. With a machine's history missing it verifies only the others' answers, and says so. The rollout's load is 3.6 times lighter |
| The judge of [the upgrade under load](fault-scripts.md) | Weaker, as any caller's attach of an unknown server may end with no majority |

### On real processes

The same model repeated [the first method](#method), with revocations, new seeds and a lighter load. The first run starved, so the second had no drains, no kills of zones, no reboots of all nodes and fewer of zones.
A third, on the second's code, was stopped after a minute to leave the cores to CI, and was not judged.

| | 5 minutes at `0900d118` | 10 minutes at `6c50f494`, with the fix |
| --- | ---: | ---: |
| seed | 20873 | 66029 |
| cores, and their idle share | 3, 9% | 8, 40% |
| faults | 64 | 153 |
| of those, reboots | 23 | 20 |
| of those, with unmounted, old, cloned or wiped disks | 2 | 13 |
| tries | 27,953 | 157,456 |
| wrong answers found | 0 | 0 |
| volumes with a legal order | 247 of 247 | 247 of 247 |
| bars that were confirmed | 0 of 2 | 16 of 31 |
| tries after a confirmed revocation, none served | 117 | 10,638 |
| tries that reached a quorum | 843 | 43,631 |
| of those, unanswered | **1** | **1** |
| their p99 | 1,216 ms | 331 ms |
| cells that needed an operator at the end | 0 | 0 |

**The judge failed both runs, for one unanswered try each.** In the first, a write was shed as `overloaded`, with a retry hint, while a zone was down and the cores were full. Both of that run's drains outlasted their 60 s.

In the second, a switchover ended as unknown after 217 ms of its 5 s, while no node reached another. It had taken effect. The same client had begun a promote of that volume 17 ms before the end.
That fits a rule of the client: it gives up an attach or a switchover that members defer, so that a promote need not wait behind it. We did not replay it, or show why they deferred.

Neither run was aimed at the rare cases that these changes end. The runs show only that the changes did no harm under ordinary faults.

## On full cores

The checker, a model that wrote none of the code, repeated [the first method](#method) for 30 minutes at `c64e0bbb`, with seed 60731. It also wrote this section.
The cluster grew from 12 nodes to 15, and a new cluster key was activated. It met 445 faults, among them 11 wipes, 47 reboots and 23 bursts of requests.
Its 12 cores were shared with CI and were 7% idle. In one sample the host took away 38% of the CPU. The median judged try took 249 ms.

**No answer was wrong, but the judge failed the run, because 780 tries that reached a quorum were neither granted nor refused.**

| promise | result |
| --- | --- |
| No acknowledged write is lost, operations are strictly serializable, and so are creations and deletions | All 245 volumes have a legal order, over 293,763 tries. Every final read was answered |
| An epoch has one primary, epochs rise, and a stale epoch is refused | Kept |
| A stale location gives no wrong answer | Kept through over 1,200 swaps. No cache was made stale on purpose |
| A request key takes effect once | Kept for 67,288 keys, of which 4,500 were answered more than once |
| Watches never go back, and complete lists lack nothing | Kept in 14,331 events and 90 lists |
| A barred or unknown server gets no copy | Kept, but only 2 of 14 bars were confirmed, so this says little about bars |
| A refusal for overload has a retry hint | Kept. The hints of gRPC were not recorded |
| A quorum in reach commits | **Not kept for 780 of 36,634 tries, among them 6 of 5,691 promotes.** Kept for all 843 while no node reached another |

The judge caught 47 of 47 faults that were planted in the record's first 14 minutes. It needed two changes.
It had no standings of the three added nodes, and now takes one as trusted unless it was wiped or rebooted in the last minute.
For one hot volume the search ran out of time. It then found an order by trying each unread write of unknown outcome only until a second after its call ended, which can hide no fault.

### The misses

They came in 29 spells, in each of which the cores were at most 15% idle. The three hot volumes had 429 of them.

- 694 ended as `overloaded`. For 174 the advised wait was over 3 s, and it reached 20 s. That looks like [a client that limits itself too far](seat-by-seat.md#on-real-processes).
- 86 used up their timeout, with `no_majority` or no reply. Two of the six promotes came just after a burst. The other four came as a killed zone started again while all packets to the first 12 nodes were delayed.
- None was given up early as `no_majority`, as a switchover was [in the last check](#on-real-processes).

Nine of 12 drains outlasted their 60 s, and one reached no seed. Only 5 of 153 unbars were confirmed, and 110 ran out of their time.

We take the lack of CPU for the cause, but have not shown it. No older build ran on such cores, so this run cannot rule out that the code became slower.

**`status` was still unhealthy a minute after the last fault.** Every cell was whole, but one node could not hand over a cell that it had left.
We restarted all nodes on the kept disks. Ten said the same at first, and the cluster was healthy after 49 s with no operator. We did not find out which cells those were.

This run had no old, cloned, unmounted or full disks, no loss of unsynced writes, and no cut that was aimed to leave exactly four members in reach.
Nor did it try upgrades, recovery, twins, `follow`, revocations, supervisors, placement, the times of repair, or the promises about scale, such as that one failure stops under 1% of the volumes.

### The changes

The same model read the changes of shipped code from `f1081d17` to `c64e0bbb`. It found none that could lose data or give a wrong answer.

| change | verdict |
| --- | --- |
| Dropping a deleted volume's blocks | It widens a way to stall a new volume, [as its author saw](supervisor.md), and the known issues now list that. In simulation, a primary crashed while it made the first copy, and the epoch then rose. The old code opened the volume, and the new code had not after two minutes. Creating the volume again mends it |
| A promote passes an attach | Sound, by reading. It reorders only calls that are under way together |
| The drain's leftover | Sound, by reading. It only seeks the proof again |
| The revocation | Sound, by reading. No credential can send the entries. On eight real nodes, a revoked credential and token were refused after a revocation that two stopped nodes missed. So were credentials after one of 450 names, and after `remove-server` |
| The verdict of a cut, and asking in turn | Sound, by reading. Neither changes what counts as a quorum |
| The new messages of `init` and `drain` | Right on real nodes. `init` named the missing seed in 6 s, and its advice worked |

| altered test or judge | verdict |
| --- | --- |
| `NeglectTest`, `RemovalCostTest`, `RaceTest` | Their scenes, limits and assertions are again those from before they were loosened, on 12, 41 and 20 seeds in place of one |
| `BarTest`, `MissedRevocationTest`, `RecoveryTest`, `StoredDataTest` | Stricter. `MissedRevocationTest` also gains an expected failure, for a listed issue |
| `MissedBarTest`, `CoverageTest`, `ReturnedDisksTokenTest`, and the simulated operators and servers | As strict |
| The model of tokens | As strict. Its eight older faults run at level 4, so the new assertion cannot catch them in the old one's place |
| `conform` skips a state that vanishes as it is read | As strict |
| `conform` first fills its large volume 16 writes at a time | As strict about data and faults. It no longer demands 68 synced writes a second, one after another, before the first fault |
| The judge of the upgrade | **Weaker.** A caller of 0.6.0 may give up an attach within a second, beside an answered promote of its own. New callers may not |
