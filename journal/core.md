# A module for the rules of safety, and a search for lines to delete

## The core

A model's review of 0.8.0 found `Acceptor` and `Round` in two modules of 32,000 lines, all of which they could name. Only a test kept `Round` from RPCs, and nothing did so for the acceptor.

| option | verdict |
| --- | --- |
| More rules in `ArchitectureTest` | They miss inlined constants, and a reader still cannot see where the core ends |
| One module below `protocol`, with states and rules | A client needs the states, and would bring the acceptor along |
| All of `member` and `store` | 7,500 lines, with the index, passes, quarantine and the log's timers |
| **`values`, which all share, and `core` above it** | Chosen. `core` has about 2,500 lines, and works with 4,300 in `cell` and `consensus` |

Files kept their packages, so what was private to a package still is. For the same reason `Rows`, through which the acceptor knows its node, is an abstract class: an interface would have made the writing of a pledge public.
The split cost 110 lines, for `Rows` and two small interfaces.

**The core is not all that safety rests on.** What a start makes of a log, what witnesses prove, a refill and the anchor's order of logging and sending are outside it. Each is bound up with timers or requests, and needs its rule parted from them first.

The review asked for 150 checks of invariants. We added 17, where a result can be checked by another path than the one that made it: that an answer hides no promise or vote, that nothing is voted below a seat's floor, and that an epoch goes only to a server with a copy.
A check that trips quarantines a replica, so one that only repeats the line before it adds risk and no evidence. We left out "all votes of one ballot have one value" in `Tally`: some replies omit values, and a false alarm would leave a cell without answers.

## The search for 3,000 lines

The aim was to take 3,000 lines out of `cli`, `server`, `csv`, `transport` and parts of `protocol`, without packing lines or dropping what users call. **It was missed by far.** This says where we looked, so that the next search can look elsewhere.

| way | found |
| --- | --- |
| Methods that no entry point reaches, by a pass over all compiled classes | Under 100 lines that nothing calls, nearly all in code that was being replaced just then. About 130 that only tests call, and 130 that only the replay does |
| Runs of five equal lines | 21 pairs in 1,099 files, mostly records' fields and commands' options |
| Reading about half of `cli`, `server` and `csv` | Two parsers of `rack:` and its kin, three ways to hash, and a few to replace a file. Folding them saved some 50 lines |
| Code in the product's jar that only tests use | The fault board and the trace of seats. Moving them to the replay's jar saved 330 lines. `Freezer` stays, as the simulator needs it too |

Of 119,000 lines then, 62,700 were statements and declarations. The rest were 16,800 closing brackets, 15,100 blank lines, 12,500 imports, 10,500 comments and 1,400 assignments in constructors.

| what is left | lines | why it was not done |
| --- | --- | --- |
| One codec for records, by reflection, for messages that are neither hot nor stored | About 800 of the 2,400 in hand-written codecs | The order of a record's fields would silently be the wire's. It needs a test against 0.8.0's bytes for each message |
| fastutil for `LongMap` and `CellsByName` | 200 | Every client would bring a large library. It was not measured |
| A token's holder as the `Asker` of its request, so that members judge it in the round | About 150 of `TokenCheck` | It also saves HTTP a round trip. Gateways of 0.8.0 still send the old question, and lists have no round |
| The package `legacy` | All of it | Agents of 0.8.0 need it for one more release |

The gateway's limits, the clocks, the guards of folders and the reading of CSV files looked long. Each rule there has a test and a failure behind it, and no library has them. So thousands of lines will come only from giving up a mechanism or a promise.

A second search, when the feed had added 2,000 lines, read the gateway's API, the agent, the client's front and the commands for volumes, nodes and credentials. It was to pay for the feed, and saved under 100 lines.
HTTP and gRPC already share one path from the parsed message on, and the agent serves that same class. The commands go through the Java client, and share only their options' shapes. No method was unused.
The feed replaces no older mechanism. `follow` is pushed to 40,000 servers, which could not each poll the nodes, and one volume's history needs files and callers.

## Mechanisms that could go

At 118,200 lines, the shipped Java is about 10,200 over its limit of 108,000. These are ranked by how little a user would lose for the lines. The lines are those of each mechanism's own files. Its hooks elsewhere would add some, and a replacement would take some back. None was tried.

| | mechanism | lines | so far | what users would lose |
| --- | --- | --- | --- | --- |
| 1 | The package `legacy` | 1,500 | 1,500 | Nothing after 0.9.0. Until then, the upgrade from 0.8.0 with no stop |
| 2 | Hand-written codecs of cold messages, `LongMap`, and the token's own question | 1,150 | 2,650 | Nothing, as the table above says |
| 3 | `up` and `down`, as a script | 900 | 3,550 | Nothing if the script is as good, and then the lines have only changed language |
| 4 | `rollout`, which restarts a fleet by itself | 1,700 | 5,250 | They would loop over nodes with their own tools, and lose its checks of traffic and its way back. The turn to stop stays |
| 5 | Advice and `explain` | 800 | 6,050 | The sentences that say what to do. Counts, alerts and runbooks stay |
| 6 | Nodes' logbooks, `log` and `history` | 800 | 6,850 | A volume's callers, and its past before the nodes' last start. The [fleet's history](fleet-feed.md) has the rest |
| 7 | `what-if` | 500 | 7,350 | The forecast before a rack or a server is stopped |
| 8 | Warm-ups and rehearsals | 1,300 | 8,650 | The first failover after a start would run on cold code |
| 9 | Recovery from servers' own claims | 1,100 | 9,750 | A cell that is lost would come back only from a backup, whose epochs may be old |
| 10 | Watch and follow | 2,600 | 12,350 | Servers would poll. The supervisor needs another way to hear of its volumes |
| 11 | Guards of folders and mounts | 2,100 | 14,450 | A promise: a node that starts on a copied or restored folder would be caught only by its witnesses |
| 12 | Request keys | 1,600 | 16,050 | A promise: a retried write could be applied twice |

So the limit takes the first nine and a little more, and most of those are features. The one large cut that costs no feature is to ship **the supervisor (about 9,000 lines and its commands)** as a program of its own, on the Java client. That makes a node's jar smaller, and the project no smaller.

We advise 1 and 2 in the next release, and then 4. We advise against 9, 11 and 12.

Three ideas that looked repeated were read again. The turn to stop and the turn to recover already share `Turnstile`. The five classes about time each hold another promise. Pauses mostly go through `RetryPauses`, and the four that do not take a line each.
The audits of the catalog (`CatalogAudit`, `CatalogCheck`, `ShardAudit`, `ListedSeats`) ask different questions, though `CatalogCheck` and `ShardAudit` both seek a holder for each listed cell. The first remembers its holders, which keeps lists cheap. Giving both one search might save 100 lines, and was not tried.
