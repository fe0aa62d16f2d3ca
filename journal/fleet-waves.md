# Waves on real fleets, under 0.5.0

One machine shows what a promote costs when every core is full. A fleet shows something else: cold caches, wake-ups and a real network. So we played the same waves at three sizes of one density,
with 5,000 seats a node and about three nodes a machine. The storm's zone had 2 cores a machine, and the others had one. Each history verified with its measured clock error, which was 2 to 10 ms. The larger runs' reports are in `experiments/fleet/results`.

## The waves

Each figure is one storm, in ms. The ping is within a zone, in the tenths of a second that had promotes.

| machines | code | the promotes' p99 | their p99 before sending | a ping's p99 |
| --- | --- | --- | --- | --- |
| 66 | 0.4.0, a day earlier | 57, 62 | 5 | about 6 |
| 66 | 0.4.0 | 70 | 7 | |
| 66 | dbc1931 | 30, 33, 21, 35 | 2 to 3 | 7 to 9 |
| 66 | shortly after 55891b1, with the storms of the second row | 23, 25 | 2 | |
| 66 | 27d39ff, on another day, minutes after a zone's power cut | 47, 30 | 4, 3 | 13, 8 |
| 250 | 1644d38 | 82, 44 | 10, 6 | 50, 8 |
| 992 | 1b2b042 | 74, 60 | 10, 11 | 25, 22 |
| 992 | 432c4e7, [with late senders in the first](#the-second-run-on-992-machines) | 752, 81 | 708, 11 | 45, 27 |

The other storm of the second row is void, since its senders started late. 0.4.0 had 91 to 120 on 251 machines that all had 2 cores, on another day. It was not played at 250 or 992 here, so only the smallest fleet has a pair.

**We expected the density to decide the tail, and not the size.** But the target of 40 ms is met only at 66 machines. The pings grew with the fleet too, and a promote needs two round trips.
We could not tell the hosts' load from the cost of more peers, of which each is a new key, a new tunnel and a cold line of cache.

The tail belongs to the largest wave. In the first storm on 992 machines, waves of 10,000 to 13,000 had a p99 of 28 to 46, and the one of 25,000 had 83.
On a machine of the smallest fleet, the half second with that wave took 61 to 128 ms of CPU in the nodes' loops, 29 to 46 in their syncs, 63 in kernel threads and 56 to 71 in the tunnel.
Their compilers took under 10 and a collection 3, so the warm-up now does its job. The loops waited for a core up to three times as long as they ran. What is left to gain is in fewer datagrams and fewer syncs.

ZooKeeper had the same promotes from the same machines, with one session for each, after a warm-up of 400 writes from each. On seven machines of 8 cores its p99 was 359 and 554, and nearly all of it came after sending.
It played while one of the other zones had its cuts, which spare TCP.

## The returning rack

Its 60,000 checks come from about 15 machines within 2 s, which is 2,000 a second on two cores that also run three nodes. The p99 was 22 to 41 ms on 66 machines, 73 and 151 on 250, and 802 and 1,981 on 992.
It grows with the checks that each machine sends, and a real rack would send from 600 servers. We took the senders for the limit. [A model](spaced-turns.md#the-returning-rack) later showed that the returning nodes' own work counts too.

## The power cut that did not end

| from the restart | 66 machines, at dbc1931 | 992 machines |
| --- | --- | --- |
| `up` returns | | median 47 s, and 123 s on the slowest |
| nearly every cell has a quorum | 38 s | about 85 s, with 500 to 2,000 cells left without one, and rising |
| all are whole | 110 s | not seen. At 125 s, 550,000 were short, and 157 nodes did not answer, of which about 30 were dead |
| writes that failed in the first minute | 18% | 53% |

On 992 machines, 50 of the 60,000 reads at 105 to 125 s failed. Then the senders warmed up for the next case on the same cores, and it got worse: at 240 s `status` had 353 silent nodes, and counted 90,120 cells that could not commit.
A node's log showed five to ten verdicts changing every half second. We ran out of machine time there, so we do not know when it would have ended.

**This is the collapse of [0.2.0's runs](scale.md#repair-still-collapsed-on-starved-machines) again.** Starved nodes are taken for silent, each verdict costs every node work, and renewal keeps the cores full.
[Five until renewed](five-until-renewed.md) brought back the renewal of a whole zone's 4,600,000 seats, which 0.4.0's witnesses had removed. We had tried it on 15 nodes and on 62, where it ends in time.

Three things made it worse, and we did not separate them:

- The drain of 464 nodes from the case before was still running.
- The machines were slow that hour. Agents, which need 3 s of CPU, took a median of 40 s to start on them.
- One restart that we watched on the smallest fleet took 10 s until its three nodes listened. Their loops then ran interpreted code, as the compiler's low priority gave it a tenth of the full core.

[A zone that returns](returning-zone.md) has what was found and done. Our first list was:

1. Do not renew the seats of cells that have a quorum with slack while the zone's verdicts still change.
2. Give the compiler its normal priority until a restarted node has settled, and ship an archive of classes. On one machine each [gained about 2 s](failovers-first.md#a-power-cut-with-three-nodes-to-a-core).
3. Let a changed verdict cost a node only the cells that it shares with the other.

## Mistakes in the runs

- **The agents started in the middle of `deaths`**, on every machine of one zone. Senders of the storm's zone had a p99 of 92 ms, and those of the other two 222 and 239. A ping's p99 between the waves rose from 8 to 37.
- **Half of the agents were not up for the first cut.** We count only the writes that were due after an agent served. Half were a secondary's, which are rightly refused, so the script now leaves them out. Two of the 731 others missed their cut.
- **Who reaches a majority is judged by the members from before the play.** Repair had probably moved some by then, which would explain the 4 writes that did not commit with a majority, and the 4 that did without one.
- **The first load for the rollout touched no volume of its zone**, because earlier cases had taken those from the head of the shuffled list. The bad release rightly showed no fault. With a fair sample it was stopped after 5 s, by 317 of 1,219
  requests unanswered against 4 of 32,805. The 28 promotes that were lost are 0.7%, which is the share of cells that the plan gave for those racks.
- **The rollout never began on 992 machines**, since the power cut came before it, and no step starts while a cell lacks a quorum. Play it first next time.
- The census lags in a storm. It showed all of a silent rack's cells only after 12 to 14 s, probably because its pass gives way to the waves.

## The second run on 992 machines

It was of 432c4e7, to try [the returning zone](returning-zone.md#at-full-size) and the rollout. [The benchmark's history](benchmark-history.md#050-on-the-fleet) has its figures. ZooKeeper and the stale crowd were not played again.

- **The play began 106 s after the last volume was made, and it showed.** In the first storm some senders were seconds late, and an idle ping's p99 was 40 ms, where the first run had 8. The clocks' error was 131 ms, where it had been 10, which makes the verifier more lenient.
- **111 of 992 shares gave up on the roster**, which all fetched from the few seeds at once. That did not happen in the first run. A storage server needs no such fetch for a failover, but commands do.
- **The returning rack was slower than in the first run**, with a p99 of 4.0 and 5.4 s. The slowest tenth had made three or more tries, and had next to no hints, so its packets were lost or late. We feared a regression, and played the return on 21 machines at the same 1,900 checks a second from one machine.
  Over three storms, 9489b37 had a p99 of 48, 82 and 62 ms, and 432c4e7 had 66, 59 and 79. The promotes had 111, 138 and 74 against 109, 101 and 89. So the senders' rate is not the limit, as we had thought, and the versions do not differ at that size.
  What grows with the fleet is the number of peers, with which the rack's nodes catch up, and to which the machines' tunnels must reconnect. A regression that shows only at full size is not ruled out.
- **The rollout planned 412 steps in 48 s.** Its first machine came back on the bad release, met the load's failovers, and failed its own test: "the secondary's promote that needs its vote gets no answer". So we did not see the comparison of traffic at this size. We collected the load's histories too early, and have only 1,505 of its promotes, which were all granted.
- Repair had made 727,000 swaps by the end of the main cases, of which the attaches explain at most 150,000. We did not trace the rest.
- `status` counted 2,008,000 to 2,050,000 cells, where there are 2,004,096. We take the first excess for leftovers of creations, and the later one for members that had yet to learn of their replacement.

## A founding that could not end

Seed 54 of the fleet simulator began to fail after unrelated changes of timing. A founder died, and left seats of a catalog shard with no state. The next founder makes the same cells, and was granted the same seats.
Their nodes then dropped them as orphans, just before the state came. The shard had two seats left, and every later `init` failed. Nodes now drop no orphan until every shard has a location.
