# The old bugs' scripts, and the upgrade, before 0.7.0

The models that found the bugs of 0.5.0 and 0.6.0 left 107 scripts, each of which shows one on real processes. The scripts are not part of the repository.
Much has been redesigned since, so a model that wrote none of the code ran them all at `87df9d02`, and traced each that did not pass. None showed a bug.

## The scripts

Three ran at a time on six cores, at times beside other clusters, though each is meant to have four cores to itself. Nodes had `--api-security PROXIED`, as many scripts send tokens over plain HTTP.

| outcome | scripts |
| --- | ---: |
| passed at the first run | 92 |
| failed in its set-up by our fault, and passed once that was mended | 2 |
| no longer fits the product, and passed as an adapted copy | 13 |

Of the two, `agent-misses-move` calls over HTTPS, which `PROXIED` turns off. `drain-returns-too-soon` missed its window while the cores were full, and reached it with four of its own.
Fourteen scripts of still older bugs passed too.

| script | why it no longer fits | the copy |
| --- | --- | --- |
| `keyed-attach-404-not-binding`, `keyed-refusal-changes-reason`, `small-faults` | An attach of an [unknown server](unknown-servers.md) gets 503, which binds no retry. A bar needs a `version` | Expects the 503. The second names a removed server, whose refusal does bind |
| `k7-agent-refusal-not-kept` | A retried refusal has the [current record](request-keys.md#a-promise-had-to-go) | Requires that record |
| `remove-server-races-attach` | A removal needs a `version` | Sends it. Each side won some of 60 races, and never both |
| `agent-keeps-deleted-location` | A `create` that reuses a name needs a key | Sends one |
| `recover-prefers-unclaimed-cell` | `recover catalog` asks about cells in doubt | Answers as the volumes' owners would |
| `backup-lacks-new-server` | It waits for a temporary file that now has no name | Finds it among the open files |
| `bar-exits-0-with-sole-copies` | It cuts the network at a packet length that the command's first packet now has too | Changes the command's length. Of five runs, two cut at the last search, and `bar` rightly exited with 4. One cut too soon, and two cut nothing |
| `reboot-loop-voids-good-disks` | It waits in each boot for an offer of seats. At level 5 the members try to rejoin, and got none in 40 s | Reboots 66 times at level 5 without waiting, and 66 times at level 4, where every boot got offers |
| `wiped-recruit-is-attached`, `wiped-server-unfences-old-primary`, `reused-name-old-pair-acknowledges` | The supervisor has replaced the samples | One copy plays the sample of 0.6.0 on the new client. Another plays the scene on supervisors with QEMU |

**Two of the 92 passed without reaching their fault.** `restore` now refuses the plans of `cut-plan-restores-part` and `restore-skips-plan-rows` for naming no primary. Copies that fill that column in passed too.
The last lines of the other passes' logs showed no such case. `live-housekeeping-makes-copies` and `flapping-starves-repair` are races, so one pass of each proves little.

Bars, the check of tokens and rejoining changed after that run. At `0eec883d` we repeated 73 of the 107, beginning with those areas, and 13 of the older scripts. All passed.
So did eight adapted copies, but for the run above that cut too soon. No script has run on later code.

## The upgrade

Twelve nodes in three zones began on 0.6.0, under the load and the judge of [the promise check](promise-check.md#method), with four Java clients and six agents of 0.6.0.
The nodes went to 0.7.0, back, and forward again. Half of the callers were then upgraded, and `upgrade finish` was followed by 75 s of kills, reboots, wipes, pauses and cuts.
A rolling run used `rollout` with `--watch 15 --soak 4`. A cold one held the upgrade, and restarted all nodes at once.

| | cold at `87df9d02`, on full cores | rolling at `323b2cc5` | rolling at `0eec883d` | cold at `0eec883d` |
| --- | ---: | ---: | ---: | ---: |
| seed | 51 | 51 | 52 | 52 |
| tries | 29,734 | 142,542 | 135,936 | 58,504 |
| volumes with a legal order and one record in each epoch, of 245 | 245 | 245 | 245 | 245 |
| tries that reached a quorum | 12,816 | 95,110 | 91,999 | 32,684 |
| of those, unanswered | **966** | **3** | **11** | 0 |
| promotes among the unanswered | 0 | 0 | **1** | 0 |
| healthy after each move, and at the end | yes | yes | yes | yes |

The last three runs count `no_majority` as an answer to an attach of an unknown server. The last two shared their cores with one script at a time.

**The three tries of the first rolling column** went through agents of 0.6.0. One was an attach of an unknown server, which such a caller [tries until its timeout](unknown-servers.md). The others waited behind such attaches in the same agent. The upgrade page now says so.

Of the eleven, three waited in the same way, and one was such an attach that a node turned away as `overloaded` on the way back.
**The other seven, with the promote, were from callers of 0.6.0 in the 10 s after a wipe.** The node had refilled its seats, and was killed with another a quarter of a second later.
Such a cell turns old callers away until it is swapped. The promote timed out after 5 s, and its next try was granted, at about the time of the swap. That is now a known issue. We did not trace the six others singly.

Of the first cold run's 966, 916 were attaches with no key, which 0.6.0 rejects. The load now sends one. Most of the rest were `overloaded`, with three other clusters on the same cores, so that run shows nothing about availability.

**The judge first found nine volumes of that run with no legal order, and two short lists.** It required the current record of a retried refusal, where 0.6.0 promises the first one.
It now allows the first record from a node or agent that ran 0.6.0 at the time, and from no other. That alone ended all eleven findings.
It also reported an epoch that rose with no `unbar` under way. Two of one client's had timed out just before, and "may still take effect", but the judge takes another client's success for their end.

An earlier rolling run met our own limit of 10 minutes, as `rollout` watches each stage for five. Eight nodes were upgraded by then, and its 245 volumes had legal orders.

## Scripts that aim by a datagram's length, through leaders

A script that drops a caller's large datagrams used to stop its requests for votes. Those now go from node to node.

| scripts | through leaders | now |
| --- | --- | --- |
| `promote-stuck-on-unprovable-vote`, `refused-attach-applies-later`, `given-up-write-keeps-order` | The first two still passed. A look at the nodes' files showed that the first and the third had no vote at all | They make one node lead, cut its requests, and fail their set-up unless just the meant nodes have the vote. All pass |
| `attach-judged-before-own-promote`, which aims by time | Its deaf primary won, having heard a member under 250 ms before | The primary waits, and the loss begins at eight moments around the grant |
| `bar-exits-0-with-sole-copies` | It said that no cut met the last search | It counts the searches of a bar with no cut |
| `harmless-swap-holds-up-failover`, `repair-finishes-swap-to-dead-rack`, `list-misses-moving-volume`, `drain-returns-too-soon` | They aim at repair's offers, check that they hit, and pass | Unchanged |
| `refill-spreads-vetoed-swap`, `vetoed-swap-stops-cell` | They pass. They show only that they held up an offer, but share that set-up with the first two of the row above | Unchanged |

## Two scripts that raced their set-up

`lifecycle/attach-by-hand-loses-writes` needed an agent to start within 1.3 s, and on a busy machine it took up to 1.9 s. In four starts each, by turns, this release took 0.77 to 0.86 s and 0.7.0 took 0.71 to 0.80 s.
A restarted secondary now waits 8 s, so it could not have won that race anyway. The script now pauses the primary's agent for longer than that.

`client/wiped-recruit-is-attached` cut the primary off from the nodes once the recruit had a state. A primary now asks after that whether its recruit is barred, so by reading, an early cut leaves it waiting. The script now cuts once the primary tries to send blocks.
