# Why the run on 498 machines missed its targets

This page traces five misses of [that run](full-fleet.md#the-run). A model read the histories, the machines' meters, the last 250 lines of each node's log, and the code.
*Seen* means in those records, and *simulated* means one run with [these programs](../experiments/fleet/traffic-by-kind.patch). We found no wrong answer and no lost write.

All five misses point to a full core. The meters put a one-core machine at 100% when it took in about 3,000 datagrams a second and sent 3,600, with two thirds of that time in the kernel or stolen by the host.
At rest the median one was already a fifth busy, and the worst three quarters. **The rebooted machines had no meter and no profile**, so what filled their cores is the least certain part.

## The zone's return

Times are from the order to start, which came about 20 s after the power cut. Of the zone's 503 nodes, 16 stayed dead and 6 were wiped.

### It was slow, and did not collapse

| seen | when |
| --- | --- |
| A node listens | median 6 s, last 25 s |
| A node has heard its witnesses and asked all its partners | first 40 s, median 59 s, nine in ten by 99 s, last 361 s |
| Sampled seats of rebooted nodes that were still suspect | 87% at 30 s, 12% at 60 s, 4% at 90 s |
| Cells that counted as without a quorum | about 100,000 until 58 s, 32,000 at 91 s, 4,700 at 118 s, 7,400 at 193 s, 942 at 278 s, 947 at 294 s |
| Verdicts of silence on nodes that had returned, in one outside node's log | 57, on 15 nodes of 7 machines. The last came at 153 s |
| Swaps | about 300 a second from 7 to 57 s, and 3,300 from 67 to 117 s |

So the minute of failed writes was the minute in which seats were suspect. It came before most swaps, and few nodes were wrongly taken for dead.
The earlier cases had left little: just before the cut all cells were whole, and there were 3 swaps in 10 s.

**At the end no living node counted as down.** The last `status` named 18 as down, which are the 16 dead ones and two that an earlier case had killed. Another 22 were *silent*, which means only that they missed that survey.
It counts their seats as gone, and 22 nodes have about 130,000. That is enough for all of its 110,666 short cells. Repair itself still had 72,000 entries queued, so the healing had not ended.

**The tail was on a few overfull machines.** Of the seven with wrong verdicts, two ran four nodes, and four were about half busy at rest.
The median node had asked its partners after 46 s on a machine with two nodes, 58 s with three, and 96 s with four.
We infer a local loop: a late node's cells are swapped, and the swaps and the rejoining that follows them make it later. [Simulation showed that before](seat-by-seat.md#one-slow-machine).

### What grows with the size

Placing the run's volumes again gives each node of the zone **nearly every other node as a partner**, 1,393 at the least. On 66 machines it could have 182.
A node asks eight at a time, and a seat stays suspect until the last of its six partners has had its turn. So most seats clear late in the line, and counting seat by seat gains little.
The median of 53 s from listening would mean 0.3 s for each answer, if each partner was asked once. We infer that this line, behind a full core, set the minute.

**Simulated**, the size alone makes the return slower. These runs of `ZoneReboot` have 40 volumes for a node, where the fleet had 735. A message costs 0.9 ms, and as much again for each 500 bytes.
Every sixteenth machine takes twice that. The machines start within 6 s, and each rebooted node has the same share of the writes at every size.

| nodes | 180 | 540 | 1,404 |
| --- | ---: | ---: | ---: |
| Most nodes have asked all partners by, s | 10 | 15 | 20 |
| Writes of the first 20 s that failed | 5% | 5% | 21% |
| Rejoining: messages to a node in the first 20 s | 480 | 930 | 1,250 |
| The roster's gossip: KB to a node in the first 10 s | 85 | 255 | 615 |
| That gossip's share of a core | 13% | 20% | 38% |
| Heartbeats and ticks to a node in a second | 22 | 22 | 22 |
| Nodes still asking at 30 s, which are as many as the slow machines have | 3 | 12 | 30 |
| Wrong verdicts by 30 s | 0 | 3 | 10 |

At the largest size gossip was the greatest load of the first 10 s, two thirds of its bytes being pulls, and rejoining that of the next five. No size collapsed.
The fleet took three times as long. It had 18 times the seats and cold code, and the simulation charges nothing for sending or for passes over the rows.

| work of one node | how it grows, by the code |
| --- | --- |
| Rejoining | With the cluster. It asks every partner, and answers every rebooted one |
| The roster's gossip | With the zone. Each rebooted node announces its standings several times, and each node passes every entry to six. A push of over 14 KB becomes a pull, which fetches whole buckets, and all standings share 32 buckets |
| Swaps | Their number does not grow, but fewer of their steps share a datagram |
| Passes over the rows | They get rarer, but go on for as long as there is news |
| Heartbeats, probes, witnesses and the clock | Not at all, from 101 nodes |
| The census | Not at all: two requests a second |

The writers made 194,000 attempts for the 15,000 writes that were due from 10 to 40 s. If each went to seven members, that is 290 datagrams a second for a machine, or a tenth of what a warm one takes.
`status` ran about every 20 s from 170 s on, and has each node count its rows. We do not know its cost, but it came after the failed writes.

**We found no small cure.** [Two changes](../experiments/fleet/zone-return-trials.patch) were simulated, each by itself.

| change | result |
| --- | --- |
| A node asks its own zone first, at 540 nodes | 66 writes had failed by 20 s, and not 80. But 376 cells lacked a quorum at 15 s, and not 309. It was not run at 1,404, where it has more to gain |
| A cell in doubt is tried again after 16 s and not 2, at 180 nodes | 44 writes failed, and not 41. Repair's steps in the end fell by a quarter |

The next things to try are pulls that send only the entries that differ, and a placement that bounds a node's partners.

### Was a cell lost?

**None was seen to be, but a few probably needed a dead machine's disk.** At 278 s `status` put 863 of its 942 cells down to a vouch, 79 to absent nodes, and none to recovery. Thirteen living nodes had missed that survey.
`explain` answered for four of five examples. Three had three dead members, and one had two dead and one wiped. Each had four rebooted ones, which [are no quorum](five-until-renewed.md).

The run did not record the other cells' members. So we placed its volumes again as [`LostMachines.java`](../experiments/fleet/LostMachines.java) does, with random cell ids and without the earlier cases' moves.

| of the 247,000 cells inside the zone | on the seven lost machines | on those, or the 13 silent nodes |
| --- | ---: | ---: |
| Three members | 345 | 1,599 |
| Four members or more | 7 | 66 |
| Three or more wiped | 0 | 0 |

Both counts of `status` lie between the columns. So we expect that about 350 cells would have waited for a vouch, and that most others waited for slow nodes.
About seven had four members on lost machines, at least two of them dead and not wiped. If those machines never return, such cells need `recover`, and can lose their last writes. No vouch was given in the run.
In the simulation of 180 nodes, a vouch freed 24 of the 25 cells that were left. We did not look at the last one's members.

## The 43 writes in the first cut

That cut muted one rack: it heard all, and nobody heard it. **Seen:** its servers made 3,057 writes, of which 114 had four members in the rack. The 43 are all among those 114, and all were answered as applied within 10 s.
Five ended in the cut's last 2 s, which the report does not count, and 38 after the heal. Of the 27 due in the first second one was late, and after that half.
The rack's nine machines were 87 to 100% busy, and each sent 3,900 to 5,000 datagrams a second. The zone's median was 240.

**Simulated**, with nine machines that each have three nodes and a client on one core:

| ms for a datagram | writes that reach no majority | of the 114, committed in time |
| ---: | ---: | --- |
| 0.001 | 2,943 | all, within 4 ms |
| 0.17 | 2,943 | all, within 0.3 s |
| 0.3 | none | all, within 50 ms |
| 0.3 | 2,943 | 63, with each of two seeds |

Two thirds of what a machine sent were the client's requests, nearly all for writes that could not commit. Its nodes mostly sent pings and probes, as a node that knows itself cut off keeps inquiring.
We infer that this traffic starved the writes that could commit, and that no rule of the protocol held them up. We chose 0.3 ms to fill the core, so the simulation shows only that this cause is enough.
The fleet's clients share the nodes' cores. Repeating less often towards members that have long been silent should help, and was not tried.

## The 312 promotes of the zone's cut

**Seen:** all ran out of time with `no_majority`, and the clients logged each one's members. Each cell had two members in the cut zone, so it needed four of the other five.
In 309, members on at least two machines outside that zone took over 3 s or never replied. In 231, one of them was among the seven slow machines above or the four below. One of those eleven made 120 of the promotes itself.

The promotes came in five waves within 9 s, which had 0, 0, 12, 117 and 183 of the failures. The surviving one-core zone had a median machine at 100%, and the two-core zone at 79%.
We infer that 22,000 promotes a second, with their attaches, were more than the slowest machines could take, and that their backlog grew with each wave. We did not measure how much of the load was repeats.

## The returning rack's checks

**Seen:** each of the rack's ten machines makes 3,000 checks in 2 s, and passes about 10,000 datagrams a second each way. Over both waves, 16 of the 20 machines had a longest check of 0.09 to 0.6 s, at 70 to 91% busy.
The other four had 2.0 to 3.3 s, at 95 to 100%. The host stole 37 to 54% of three of them, and all four were three to five times as busy at rest as their zone's median. Up to 1.6 s passed before a check was even sent.

We infer that the burst nearly fills a good machine and overfills a slow one, whose repeats then add to it: the worst machine's median check took three attempts. Nothing points to a wait in the protocol.

## The 93 `servers` commands

**Seen:** 92 ended with "no node answers", nearly all after 10 to 12 s. The other left no record, as its machine had gone. The failures were in all three zones. Of the 497, 183 succeeded within 7.5 s, and most others ended at 8 to 12 s.

**By the code**, a new client copies the whole roster from a seed, and has 10 s for it. Eleven seeds were alive, so each had about 45 callers.
Four of them had two cores, which matches the quick third. We infer that the seeds were the limit. The healing made some slower, but under 0.5.0 such a crowd failed too.

**Simulated**, with 20,000 servers, 60 nodes, and 45 callers for each of three seeds. A copy is about 440 datagrams. None failed, but the slowest nearly did, and the fleet's roster has far more nodes and shards.
[A patch](../experiments/fleet/first-roster-from-any-node.patch) takes only the list of nodes from a seed, the rest from any node, and then what is newer from a seed.

| | mean and longest at 0.25 ms a datagram | at 0.3 ms | datagrams from the seeds |
| --- | --- | --- | ---: |
| As it is | 7.9 s, 9.7 s | 8.7 s, 9.9 s | 73,000 to 78,000 |
| The patch | 0.6 s, 1.0 s | 0.7 s, 1.2 s | 5,000 to 5,700 |

It has been through no test and has not run on real processes, so it is not in the product. It lets a slow node that is no seed delay a lone command, and its last step can overrun the deadline.

## What we had wrong

- We read the last `status` as a zone that was still collapsing, with living nodes down. They had only missed the survey.
- In the simulation, about 65 queries and repair steps a second still reached each node when only 25 stuck cells were left. We blamed those cells, but 42 remained after the vouch. We did not trace them.
- The next run should keep a meter and the counts of requests on the rebooted machines, list the members of every stuck cell, and end with a vouch.
