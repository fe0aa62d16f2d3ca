# The promises through leaders

A model that wrote none of the leader, the anchor or lives ran the checks from outside once leaders were the default. It had four cores of a busy machine, and other builds landed meanwhile, so each row names its commit.

**No write was lost, and no answer was wrong. Some callers that reached a quorum got no answer.**

## The records

`testing/faults/record/all.sh 20270110` at 0d2aa86d, by [the method of 0.8.0](promise-check-0.8.0.md). The seed was new.

| run | tries | faults | unanswered with a quorum in reach | verdict |
| --- | ---: | ---: | --- | --- |
| Overlapping faults | 25,541 | 53 | 1, beside a drain, a slow link and a node that lost large datagrams | Passes, as this run only notes those |
| One fault at a time | 18,464 | 29 | 1: a read got `overloaded` after 3 s | **Fails** |
| Ragged cuts between the nodes | 16,585 | 18 rounds | 3 of 3,926 calls, in a round with 5% loss | **Fails** |
| Edges, and pollers | | | | Pass |

The read came through a gateway, 2 s after a cut between all nodes had ended and three nodes had died. That gateway had no other call for the volume. The cause was not traced.
We guessed that the first was a caller which stays with a leader that answers pings but loses large requests. That was wrong: `field/leader-loses-large-datagrams` stages it alone, and passes.

## Fault scripts

| scripts | commit | outcome |
| --- | --- | --- |
| All of CI's steps on real processes | 05775dd6 | Pass |
| 30 of `consensus`, `paxos`, `record`, `callers` and `client`, two at a time | 6cc83d5d | 27 pass |
| Of those, `split-starves-far-promote` | | **7 of 8 promotes timed out**, from a secondary 1 s away beside a busy primary. It is a known issue |
| `attach-judged-before-own-promote` | | It missed its window, and passes [since it was aimed anew](fault-scripts.md#scripts-that-aim-by-a-datagrams-length-through-leaders) |
| `refused-cas-starves-writers` | | It ran out of time in its 20,000 calls, on full cores. It was not run again |

This check left out the lists' other scripts. The seeded Java tests did not run with `-Dshift`: one shift of `node` alone costs half an hour of CPU.

## Fresh seeds, and two cores

Shortly after 0d2aa86d, seeds from 7,100,001 kept every promise: 12,000 of `cell`, 300 of `rivals`, 100 of `fleet` and 120 of `callers`.
At 0d2aa86d, 15 more scripts of keys, bars and moves passed, and the far promote starved again.

`mvn verify` passed there on two cores for the modules with real clocks: `cli` in 375 s, `server` in 249 s, `supervisor` in 187 s, and `transport`, `client` and `replay` in under 15 s each.
