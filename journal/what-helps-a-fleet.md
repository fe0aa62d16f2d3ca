# What shortens a wave on a fleet

**One sync shortens a wave, and so do larger nodes. A leading member saves datagrams, but by itself no time.** All three together about halve the promotes' p99 and the CPU.

## The question

[At full size](full-size-0.8.0.md) a promote cost the nodes four times the CPU that it costs on one machine. So a design that wins there may gain nothing on a fleet. What does each of these gain?

1. A member, the *anchor*, leads each write.
2. A commit waits for one sync, and leaves `store.id` alone.
3. The same seats are on fewer, larger nodes.

## The smallest cluster that answers it

These costs are those of separate machines, and depend on the density. So a quarter of the fleet will do: 63 machines of 4 cores, with 693 nodes and 522,650 volumes.

## The run

A model measured 26 storms of 15,000 promotes and their attaches. Each play had two storms, 30 s apart. All 13 histories passed.
A rack was one machine, so repair was stopped, in place of a rack's hold.

Times are in ms. A cost is datagrams, and then the CPU of nodes / sender / kernel and tunnel, over that at rest.
A promote's is from the first wave. An attach's is all the rest of the storm. A dash means that the nodes were busy beforehand.

| variant | play | promotes' p50 / p99 / longest | attaches' p99 | a promote's cost | an attach's cost | a sync's p50 at rest / in the largest wave | pings' p50 / p99 in waves | % stolen |
| --- | --- | --- | ---: | --- | --- | --- | --- | ---: |
| A. 0.8.0, all switches off | 1a | 47 / 415 / 684 | 441 | 23; 3.1 / 1.6 / 2.1 | 62; 13.2 / 2.5 / 7.9 | 2.4 / 6.4 | 2.8 / 64 | 14 |
|  | 12b | 64 / 277 / 512 | 330 | 22; 3.6 / 1.2 / 1.8 | 52; 11.1 / 2.2 / 6.8 | 2.6 / 4.7 | 4.6 / 46 | 17 |
|  | 13a | 50 / 414 / 601 | 329 | 22; 3.6 / 1.7 / 2.0 | 50; 11.0 / 1.9 / 6.6 | 2.2 / 5.5 | 3.5 / 52 | 15 |
| B. Anchor | 8a | 65 / 347 / 565 | 513 | 23; 4.5 / 1.0 / 2.9 | 30; 12.3 / 0.8 / 6.8 | 3.0 / 5.8 | 4.6 / 59 | 18 |
|  | 9b | 51 / 306 / 490 | 411 | 19; 4.0 / 0.5 / 2.9 | 23; 9.2 / 1.1 / 5.2 | 2.2 / 5.6 | 3.2 / 61 | 16 |
| C. One sync | 1b | 41 / 182 / 268 | 349 | 22; 2.8 / 1.1 / 1.5 | 53; 10.5 / 2.2 / 5.5 | 1.4 / 3.8 | 3.7 / 48 | 17 |
|  | 12a | 43 / 238 / 463 | 345 | 23; 3.5 / 1.7 / 2.0 | 55; 13.0 / 2.5 / 7.2 | 1.3 / 2.8 | 4.7 / 63 | 21 |
|  | 13b | 38 / 260 / 405 | 307 | 20; 2.1 / 1.1 / 1.3 | 46; 9.6 / 2.3 / 5.5 | 1.3 / 2.3 | 4.7 / 57 | 19 |
| D. Both | 8b | 22 / 96 / 157 | 297 | 15; 3.0 / 0.4 / 1.9 | 26; 7.9 / 0.5 / 4.1 | 1.1 / 2.7 | 2.4 / 18 | 9 |
|  | 9a | 28 / 202 / 311 | 311 | 17; 3.8 / 0.8 / 2.3 | 26; 8.8 / 0.3 / 4.9 | 1.2 / 2.4 | 2.7 / 48 | 12 |
| E. One node a machine | 2a | 37 / 336 / 561 | 255 | 22; 1.2 / 1.7 / 2.2 | 44; 4.8 / 1.3 / 7.5 | 2.2 / 2.0 | 2.7 / 60 | 10 |
|  | 5b | 32 / 279 / 405 | 257 | 22; – / 1.1 / 2.7 | 42; – / 1.7 / 6.3 | 2.0 / 1.6 | 3.1 / 52 | 13 |
|  | 10b | 33 / 234 / 406 | 189 | 22; 1.0 / 1.0 / 2.5 | 42; 4.7 / 1.6 / 6.9 | 2.1 / 1.7 | 3.1 / 43 | 11 |
| E with the anchor | 3b | 32 / 174 / 438 | 120 | 10; 1.0 / 0.4 / 2.1 | 14; 3.8 / 0.9 / 6.3 | 2.1 / 1.9 | 3.2 / 37 | 13 |
|  | 11a | 24 / 221 / 427 | 130 | 10; – / 0.8 / 2.6 | 15; – / 0.3 / 4.9 | 2.0 / 1.5 | 2.4 / 31 | 7 |
| E with one sync | 2b | 29 / 194 / 292 | 167 | 23; 1.2 / 1.1 / 2.0 | 42; 4.8 / 2.0 / 7.4 | 1.1 / 1.0 | 3.5 / 41 | 14 |
|  | 10a | 24 / 240 / 351 | 167 | 22; – / 1.7 / 2.3 | 44; – / 1.4 / 6.7 | 1.0 / 0.7 | 2.7 / 51 | 10 |
| F. E with both | 3a | 25 / 102 / 222 | 108 | 10; 1.0 / 0.8 / 1.7 | 14; 2.8 / 0.0 / 4.2 | 1.2 / 0.8 | 2.9 / 42 | 9 |
|  | 11b | 44 / 227 / 422 | 173 | 11; 1.3 / 0.5 / 2.6 | 14; 3.4 / 0.9 / 4.3 | 1.2 / 0.8 | 4.1 / 76 | 16 |
| G. Both, one node a core | 7a | 27 / 257 / 372 | 291 | 16; 3.1 / 0.9 / 2.3 | 22; 6.2 / 0.3 / 4.2 | 1.3 / 0.9 | 2.7 / 47 | 11 |
|  | 7b | 43 / 262 / 496 | 267 | 17; 2.6 / 0.5 / 2.4 | 19; 6.1 / 0.9 / 4.6 | 1.5 / 1.2 | 3.8 / 73 | 15 |
| A, restarted | 6b | 45 / 490 / 766 | 429 | 22; 3.7 / 1.1 / 2.2 | 70; 13.1 / 3.0 / 9.3 | 2.2 / 6.7 | 3.3 / 38 | 16 |
| B, restarted | 4b | 51 / 682 / 1,439 | 637 | 20; 4.9 / 0.5 / 3.0 | 48; 9.1 / 0.8 / 6.6 | 2.3 / 5.0 | 2.8 / 54 | 12 |
| C, restarted and a late sender | 6a | 39 / 807 / 2,455 | 764 | 21; 3.5 / 1.5 / 1.5 | 106; 17.2 / 3.0 / 9.0 | 1.3 / 2.3 | 3.3 / 90 | 14 |
| D, restarted | 4a | 43 / 934 / 1,825 | 1,326 | 22; 7.0 / 0.8 / 2.5 | 84; 17.9 / 0.9 / 9.5 | 1.1 / 2.9 | 3.3 / 109 | 15 |
| E with one sync, a late sender | 5a | 22 / 8,788 / never | 6,364 | 21; 1.2 / 1.5 / 2.4 | 37; 5.0 / 1.4 / 6.4 | 1.0 / 0.9 | 2.8 / 36 | 10 |

**These virtual machines are noisy.** Two storms of one variant can differ twofold. D had quiet minutes.

## Measured

- **One sync** lowered the p50 in eight of nine sound plays, and the p99 in seven. On small nodes the mean p99 fell from 368 to 227.
- **Larger nodes** cut the nodes' CPU for a promote to a third. The mean p50 fell from 53 to 34.
- **The anchor** halved an attach's datagrams and the sender's CPU. On small nodes it saved no time, and the nodes worked more for a promote. It asked spare members 42 times in 100 rounds, against 12 on large nodes.
- **On large nodes** the anchor halved a promote's datagrams. The p99s fell by 16 to 47%, which is within the noise.
- **A calm write** took 14 to 26 ms with the anchor, and 11 to 16 without.
- **Slow machines make the tail.** In 21 storms, all of the slowest 1% had a sender or member on a machine that was over 30% stolen. The other promotes' p99 was 68 to 183 in every variant.
- **The disks magnify one sync's gain.** They are ext4 in an image file. With 11 writers on an idle machine, today's commit took 14 ms. One `fdatasync` took 2.0, and made no journal commit. `O_DSYNC` took 1.9, and `O_DIRECT` 2.6. On a plain disk with no journal, the first two took 1.6 and 0.4.

## Inferred

- One sync and one node a machine should come first. They need no new protocol. This run does not show that the anchor shortens a wave much beyond them.
- The anchor's timers are too eager for slow machines. We did not tune them.
- F will gain less at full size, where fewer cells share a datagram. Even A's p50 was about half of that at full size.

## Why the second sync stays

The switch for one sync is in [a patch](../experiments/fleet/variants.patch), and not in the product. The second sync saves the log's position. It matters only when a reboot has erased the mark, and no witness holds a later tick.
It then catches two faults: a backup that was written over the log in place, with no times and under a clock that was set back, and a spoiled end of the synced log, which otherwise looks like a torn write. The manual calls both safe.

| instead | why not |
| --- | --- |
| The mark in shared memory | A reboot erases it |
| Witnesses | They can share the power cut |
| A reboot puts every disk in doubt | That covers one disk in a cell, with no vouch. The first fault hits all seven |
| A position that lags | A reply, a power cut within the lag, and either fault leave just what a cut before the vote leaves |
| Syncing both at once | A power cut can leave the position ahead, and condemn good disks |

The smallest trade would write each group twice under one sync, and sync the position at most every 50 ms. A restore in place could then hide a vote of the last 50 ms. This comes from reading, and was not built.

## Bad runs

In plays 4 and 6, all small nodes had restarted a minute before. Attaches took up to three times the datagrams, probably to check bars with each partner. Later plays of small nodes had new clusters.
In plays 5 and 6 one sender began 12 and 4 s late, and 209 of its requests were not granted in play 5.

## What the prototypes leave out

- The anchor is asked a harmless question before every write but a secondary's promote. It answers from its own row. No stamp is checked, and no quorum is read for a put's question.
- With one sync, a node may miss that a backup has overwritten its log. A trace shows the sync before the reply, but we cut no power.
- We did not try a dead zone, a returning rack, or the repair of a large node.
