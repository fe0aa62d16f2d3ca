# A clean-up cannot bring the code back to its size in 0.6.0

**The problem.** The nine shipped modules had grown from 76,468 lines to 88,421, with 443 named durations. The aim was the old size and under 300 durations, with no promise dropped.

**The wrong guess** was that much of the growth was unused or repeated code. A model searched for both.

| search | found |
| --- | --- |
| Methods that no bytecode calls | Four, beside the client's documented API |
| Methods that only tests call | About 80 lines |
| Five or more identical lines in two places | 13 pairs, the longest of 12 lines |
| Fallbacks for nodes before 0.6.0 | One: [a rollout's read of all volumes](bugs/upgrade-rollout-blocks-itself.md) |

The growth is features and fixes. The largest are the supervisor (2,276 lines), repair (1,334), refill (1,079), watches (617), the recovery commands (540) and rejoining (491).

**What was done.** Commands share `Wait`, and a rollout shares `Procedure` with its way back. `Timeouts` names four waits for one answer in place of 37. Six loops use `RetryPauses`. Maps, settings and a recovery's roll call are each written once.

**What it gained:** 103 lines and 39 durations. About half of the lines are the old fallback. A shared class costs about what it saves: a doubling pause was one line in each place, so `RetryPauses` adds some 30.

**Not chosen.** Wildcard imports (imports take 8,831 lines), one-line guards and options in resource files would lower the count and leave as much to understand. A codec that reflects on records would make the order of fields a wire form, unseen.

## A second pass

It began at 90,036 lines and 415 durations, and aimed at ideas that recur in different words. **It cut the durations to 289, and added 229 lines.**

| step | lines | what it gained |
| --- | --- | --- |
| `Timeouts`, `Pauses` and `RetryHints` name the waits that packages share | +51 | 125 durations fewer. Five values changed, none on a request's path. Imports cost more than the declarations had |
| Nine packages gather theirs in a class such as `RpcTimes` | +131 | One fewer. Packages with few, or with most in one class, were left |
| `Alarm` for ten flags, one doubling in three more places, one `Relay` for steps and states | -24 | The relay's part is 7 lines |
| `RowCensus` makes one pass where there were two | +45 | Quicker scrapes, as below |
| Deleting what only tests called; one way to apply an open vote | -20 | |
| 16 more checks of invariants, now 58 | +46 | A seventeenth was wrong and is gone, since a bad reply could trip it. Their cost was not timed |

**Scrapes.** Each waited up to 300 ms for a pass over the node's rows. A regular scraper now gets the counts that its last visit set off, and the pass still runs.
Nine real nodes with 12,000 volumes shared three cores of a busy machine, and all were scraped at once each second. This is one run of each version.

| a round of scrapes | before | after |
| --- | --- | --- |
| Idle, 8 rounds | 350 to 385 ms | 121 to 164 ms |
| After a node was stopped, 20 rounds | 364 to 507 ms | 90 to 217 ms |

Rounds of 1.3 s had been seen in another repair. They did not occur here with either version, so their cause is not proven.

**Other durations in the simulator.** Settings read at run time would have to be handed to some hundred classes. Stretching timers in the simulated scheduler would miss every comparison with the clock.
So `varied` edits a copy of the source. Sixteen draws each ran 400 seeds of `cell`, 9 of `fleet` and 15 of `callers`. No judge found a wrong answer or a loss.
Thirty seeds ended early at a time limit: 25 watches with renewals at least six times as rare, and five blackouts with timeouts about four to eight times as long. Eight of those were run again with longer limits, and passed.
The timers of the transport, the server and the supervisor are not varied.

It also showed that a sweep on a broken build said that every promise was kept, though no seed had run. That now fails.

**Wrong guesses, and what was not merged.** A model read inspection, rollout, the five relays and five of the audits.

- *Five relays are one idea.* Only two forward a request. `BarRelay` and `AttestationRelay` gather the members' words for other members, and `ShardCarrier` makes a plain read.
- *One audit of the catalog.* `CatalogAudit` goes from a row to its entry, and mends. `ShardAudit` goes from entries to seats, by its node's own view. `CatalogCheck` proves one search complete, and `ListedSeats` a drain, by reads through quorums. One audit would need the strictest proof for all four, which is a quorum's read of each cell.
- *One census.* `status`, `what-if` and `remove` already sum one `Judgement` of each cell. The metrics and a drain read repair's counters, which need no question to other nodes. Level 4 calls both.
- *Inspection fits in 3,400 lines.* Much of it is advice and the JSON of reports. Most of the rest keeps a stale row, a quarantine or a half-made move from making a stop look safe. Rollout shares its steps, checks and record with its way back already.
- *Libraries.* CSV, JSON, metrics and options use one each. `LongMap` and `TimerHeap` take 207 lines, and replacing them would add a dependency to every client.

## What the excess buys

At 92,053 lines the modules are 15,585 over 0.6.0. Whole packages are assigned to a row, so the figures are rough. About a third of all lines are blanks, imports and comments.

| lines more | where | what would go with them |
| --- | --- | --- |
| 3,798 | The proposer, members, cells, queues, the transport and the client | Speed, and their part in all below |
| 2,562 | The supervisor | Mirrored volumes with no code of the user's. No node needs it, so it is the easiest to give up |
| 2,372 | Repair, failure detection and placement | Keeping up with deaths in a row |
| 1,937 | Refill, rejoin and witnesses | Wiped and rebooted nodes that soon count in full again |
| 1,467 | Recovery and the operator's tools | Recovery from servers' claims, and forced deletion |
| 943 | HTTP, gRPC, the agent and access | The new calls |
| 835 | Inspection and metrics | Counts of misplaced cells and single copies, among others |
| 634 | Watches | `follow` |
| 427 | The packages for a volume's history | That history |
| 2,004 | All else, much of it commands | |
| -1,394 | Request keys | |

No one feature closes the gap. The old size needs most of this release's features to go.
