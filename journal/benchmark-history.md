# Earlier benchmark runs

These runs are replaced by those in [the benchmark](../docs/benchmark.md). Those from [0.4.0](#040) to [0.7.0](#on-the-way-to-070) come last. The earlier storms arrive evenly, which
[flattered us](waves.md), and [their commands](#repeating-these-runs) work at commit `327c4ec`.

2,000,000 volumes on 36 nodes, on virtual machines with 32 AMD EPYC cores, one disk and Java 17 (ZooKeeper on 25). Each
cell lists every run in order, and waits are in ms. The verifier found no wrong answer in any run. Every operation was
answered, except in [`zone`](#a-dead-zone) and in one storm of 0.2.0.

Hosts differ, so compare only within a series. Each had one machine, on which the systems took turns.

| series | commit | compares it with |
| --- | --- | --- |
| A | `d6a940d`, before 0.2.0 | the peers, the floor and `baseline` |
| B | `214ab0d`, likewise | the peers and the floor |
| C | `52a535f`, likewise | the peers, the floor and `baseline` |
| E, F | `b4fa15b`, of 0.3.0 | 0.2.0 (`9dbcb4c`) and the floor |

The hosts had other tenants. A \* marks a noisy run: the cores waited over 30 s in all for the host during that turn. That is
the steal time in `/proc/stat`.

## The storm

60,000 promotes over 10 s, with a rack lost. **0.3.0 shows no change from 0.2.0 that the host's noise does not cover.** It had the higher
p99 in five of ten rounds, and the higher median of the ten: 8.0 against 6.5.

| series E | p50 | p99 | p99.9 | longest | the floor's p99 | cores waited, s |
| --- | --- | --- | --- | --- | --- | --- |
| **0.3.0** | 2.5, 2.8, 3.2, 3.7 | **5.9\*, 7.8\*, 16.2\*, 18.5\*** | 13, 14, 30, 33 | 24, 29, 45, 45 | 2.9, 2.2, 2.9, 3.8 | 39, 74, 63, 119 |
| 0.2.0 | 2.9, 2.4, 80, 2.3 | 7.3\*, 5.9, 556\*, 5.7 | 14, 19, 649, 17 | 29, 36, 710, 30 | 3.2, 3.0, 2.3, 3.5 | 112, 14, 692, 24 |

In 0.2.0's third run, 386 other operations went unanswered. Series F begins with the two seeds on which 0.3.0 was slow, and counts
the cores' wait during the 10 s of the storm alone:

| series F | p50 | p99 | p99.9 | longest | the floor's p99 | cores waited in the storm, s |
| --- | --- | --- | --- | --- | --- | --- |
| **0.3.0** | 2.5, 2.5, 4.3, 3.2, 2.3, 3.1 | **6.0\*, 6.5, 11.7\*, 8.5\*, 5.9, 8.1\*** | 8.8, 14, 20, 14, 11, 14 | 14, 23, 59, 38, 18, 31 | 3.1, 2.7, 2.9, 2.8, 2.3, 2.8 | 0.6, 3.0, 31, 11, 0.5, 7.8 |
| 0.2.0 | 3.2, 2.3, 2.6, 2.9, 2.4, 3.6 | 9.4\*, 6.4, 6.2\*, 6.5\*, 6.2, 8.9\* | 17, 32, 9.6, 8.7, 20, 14 | 34, 51, 77, 15, 44, 30 | 3.1, 2.7, 2.5, 2.4, 2.4, 2.8 | 9.0, 0.3, 2.4, 4.1, 0.3, 17 |

Where that wait was under 5 s, the p99 was 5.9 to 6.5 for 0.3.0, and 6.2 to 6.5 for 0.2.0.

## The storm on the peers

Tidepool and `baseline` (commit `11e3ee0`) have lost a rack; the peers are healthy.

| series C | p50 | p99 | p99.9 | longest | creation, s |
| --- | --- | --- | --- | --- | --- |
| **Tidepool** | 11.8, 2.2, 2.5 | **52.0\*, 5.6, 6.1\*** | 87, 8.8, 11 | 105, 15, 24 | 43, 24, 29 |
| `baseline` | 17.5, 6.0, 6.0 | 51.4\*, 11.7, 14.8 | 76, 23, 29 | 103, 40, 50 | 32, 23, 22 |
| `etcd-pinned` | 3.3, 3.2, 3.2 | 21.1\*, 22.4, 24.7 | 31, 47, 38 | 38, 56, 45 | 14, 10, 10 |
| `zookeeper` | 2.1, 2.0, 1.8 | 36.9\*, 24.6, 17.9 | 58, 52, 53 | 84, 82, 76 | 17, 13, 13 |
| the floor | 1.7, 1.2, 1.4 | 25.2\*, 2.3, 2.5\* | 34, 3.9, 3.3 | 44, 10, 9.1 | |

In the first round the host was overloaded: the cores waited 1,051 s during the turn of Tidepool and the floor, and 339 s
during that of the rest. The plot shows each system's middle run, and so not Tidepool's worst.

![The wait through the storm in series C](storm.svg)

| series A | p50 | p99 | p99.9 | longest | creation, s |
| --- | --- | --- | --- | --- | --- |
| **Tidepool** | 3.0, 2.8, 2.3 | **7.8\*, 6.6\*, 5.9** | 12, 13, 14 | 18, 21, 52 | 25, 28, 22 |
| `baseline` | 6.0, 5.8, 7.4 | 15.7, 11.8, 16.2 | 36, 24, 29 | 55, 45, 55 | 23, 20, 22 |
| `etcd-pinned` | 3.3, 2.9, 3.1 | 25.2, 25.3, 23.2 | 40, 46, 33 | 47, 55, 45 | 10, 10, 10 |
| `etcd` | 3.1, 3.2, 3.0 | 36.6, 31.5, 44.0 | 70, 49, 66 | 96, 61, 96 | 11, 12, 12 |
| `zookeeper` | 2.3, 2.0, 1.9 | 24.1, 22.8, 25.0 | 58, 58, 54 | 86, 89, 69 | 14, 13, 13 |
| the floor | 1.4, 1.6, 1.5 | 2.6\*, 2.8\*, 3.1 | 3.8, 3.4, 5.3 | 8.1, 6.6, 9.2 | |

With its leader `frozen`, etcd's p99 was 1,021 and ZooKeeper's 3,983 (series B, one run each).

## Bursts, and all at once

| series A | `bursts` p50 | p99 | p99.9 | `at-once`, s |
| --- | --- | --- | --- | --- |
| **Tidepool** | 5.6, 5.9, 5.7 | **13.5\*, 13.8\*, 13.3** | 28, 19, 20 | 1.65\*, 1.76\*, 1.64 |
| `etcd-pinned` | 8.6, 8.0, 7.7 | 26.6, 34.4, 31.8 | 34, 41, 48 | 2.48, 1.97, 2.15 |
| `etcd` | 9.0, 9.1, 8.2 | 57.9, 46.2, 30.3 | 84, 73, 69 | 3.14, 3.11, 2.87 |
| `zookeeper` | 4.4, 4.7, 4.1 | 40.3, 44.8, 43.4 | 71, 63, 60 | **1.29, 1.24, 1.19** |
| the floor | 2.6, 2.9, 2.9 | 8.4\*, 7.5\*, 6.9 | 21, 14, 18 | 0.37\*, 0.41\*, 0.44 |

In series C, one `at-once` took 1.76\* s and its floor 0.41\*.

## Writes a second

Series B: the p99 at each rate. The third round was noisy.

| writes a second | Tidepool | `etcd-pinned` | `zookeeper` |
| --- | --- | --- | --- |
| 6,000 | 7.2, 9.2, 14 | 29, 29, 18 | 30, 21, 38 |
| 10,000 | 13, 22, 44 | 42, 28, 38 | 39, 37, 47 |
| 12,000 | 15, 19, 39 | 35, 31, 36 | 42, 44, 53 |
| 14,000 | 13, 25, 34 | 74, 51, 198 | 72, 51, 95 |
| 16,000 | 43, 41, 1,499 | 66, 155, 286 | 92, 66, not tried |
| 18,000 | 66, 67, 86 | | |
| 20,000 | 99, 64, 225 | | |
| 25,000 | 848, 258, 1,810 | | |
| **held under 50 ms** | **16,000, 16,000, 14,000** | 12,000 each time | 12,000, 12,000, 10,000 |

## Tidepool's other storms

| case | series | p50 | p99 | p99.9 | longest |
| --- | --- | --- | --- | --- | --- |
| `storm`, for reference | B | 2.6, 2.3 | 6.5\*, 5.7\* | 12, 12 | 23, 29 |
| its floor | B | 1.5, 1.6 | 2.7\*, 3.0\* | 3.7, 4.1 | 6.7, 8.3 |
| `storm` on 132 nodes | B | 5.8, 7.5 | 14.8, 17.5\* | 20, 25 | 30, 40 |
| its floor | B | 4.7, 3.9 | 9.9, 6.9\* | 12, 8.2 | 16, 14 |
| `attach` | B | 6.1 | 15.9\* | 30 | 55 |
| | C | 23.4, 5.1, 5.7 | 79.1\*, 20.9, 20.1\* | 111, 48, 43 | 164, 68, 68 |
| `paused` | B | 2.5, 3.2 | 6.4\*, 10.0\* | 33, 15 | 82, 25 |
| | C | 2.4 | 6.1\* | 10 | 15 |
| `cold` | B | 2.7, 3.5 | 8.0\*, 11.1\* | 17, 21 | 25, 36 |
| | C | 2.8 | 7.4\* | 17 | 32 |
| `hot` | B | 5.3 | 12.9\* | 28 | 44 |

The readers in `hot` had a p99 of 61. The load generator shares the cores, and its delay counts as wait. It sent about
a tenth of a plain storm's promotes over 1 ms late, a quarter in `attach` (over half of both on the overloaded host), and 70% or more in `zone`.

## A dead zone

400,000 promotes over 10 s, and then some 200,000 checks by deposed primaries as the zone returns. That is all this machine
can do: **operations other than promotes wait up to 8.3 s, and some can go unanswered**.

| series E | seed | cores waited, s | promotes' p50 | p99 | longest | other operations unanswered | their latest start, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **0.3.0** | 8501 | 21 | 16 | 593 | 721 | 0 | 6.5 |
| | 8502 | 79 | 52 | 346 | 444 | 74 | 2.8 |
| | 8503 | 63 | 22 | 324 | 417 | 0 | 6.5 |
| | 8504 | 63 | 35 | 452 | 504 | 0 | 6.8 |
| 0.2.0 | 8501 | 99 | 41 | 6,250 | 6,968 | 119,510 | 10.6 |
| | 8502 | 10 | 18 | 187 | 376 | 28 | 8.3 |
| | 8503 | 56 | 22 | 225 | 302 | 5 | 4.1 |
| | 8504 | 486 | 545 | 3,829 | 4,696 | 22,426 | 13.3 |

Every promote was granted. 0.3.0's 74 had been given an overload hint, and had no effect. Nearly all of 0.2.0's ran out of time
unsent, in the load generator's queue.

These runs do not show that 0.3.0 copes with a noisy host: 0.2.0's two bad runs were the two noisiest, and its other two had quicker
promotes than any of 0.3.0. On noisy hosts, earlier versions have left [7,323](speed.md#030-against-020) and
[58,864](senders.md#the-dead-zone) promotes unanswered.

## Targets

Ratios are to the same round's peer, floor or storm, or else the nearest earlier one, and list the series in order. Only the rows
marked E or F are of 0.3.0.

| measure | target | measured | verdict |
| --- | --- | --- | --- |
| storm p99 | half the best healthy peer's | 0.32, 0.29, 0.26; 2.5, 0.25, 0.34 times | met in 5 rounds of 6; **missed** on the overloaded host |
| | 2 times the floor | E: 2.03, 3.6, 5.6, 4.8; F: 1.9, 2.4, 4.1, 3.0, 2.6, 2.9 | **missed** in 9 of 10 ([why][disk]) |
| | the same on 132 nodes | 1.5, 2.5 | **missed** in 1 of 2 ([why][stalls]) |
| storm p99.9 | 3 times p99 | E, F: 1.5 to 2.2 | met; 0.2.0 missed it in 4 of 10 |
| `attach` p99 | 1.5 times the storm's | 2.5; 1.52, 3.8, 3.3 | **missed** ([why][attach]) |
| `paused` p99 | 1.5 times the storm's | 1.0, 1.8; 1.0 | **missed** in 1 of 3 |
| `cold` p99 | 2 times the storm's | 1.2, 1.96; 1.2 | met |
| `at-once` | half the best peer's time | 1.3, 1.4, 1.4 | **missed** ([why][datagrams]) |
| `rate` | 5 times the best peer's | 1.3, 1.3, 1.2 | **missed** ([why][datagrams]) |
| `zone` | all granted, none over 1 s | E: the longest took 0.42 to 0.72 s | met in 4 of 4; 0.2.0 **missed** it in its 2 noisiest ([CPU profile][datagrams]) |
| memory for a further replica | 256 bytes | B: 230 of heap, 250 resident; C: 230, 247 | met |
| an idle node with 400,000 replicas | 1% of a core | just after creation, B: 2.8%, C: 2.3%; settled, C: 0.78% | met once settled; **missed** before |
| restart with 100,000 replicas | 3 s | B: 1.16 s; C: 0.98 s | met |
| creating the volumes | 45 s | E, F: 24 to 37 s | met |

Two misses have no profile. The slow `paused` run was noisy. The early idle figure probably includes the first audit of the catalog.

**Not measured:** 0.3.0 in any case but `storm` and `zone`, or beside the peers; `baseline` in any case but the storm; and in series C,
`bursts`, `hot`, `rate` and 132 nodes.

[attach]: speed.md#the-attaches-double-the-datagrams
[disk]: speed.md#the-floor-of-the-wait-is-the-disk
[stalls]: speed.md#stalls-that-hit-all-members-at-once
[datagrams]: speed.md#why-all-at-once-and-the-write-rate-stay-missed

## Repeating these runs

```sh
git worktree add ../baseline 11e3ee0
etcd=$(bench/get-etcd /tmp/etcd)
run() {    # SEED SYSTEMS CASES [OPTION...]; $JDK_25 is the home of a Java 25
  bench/run --runs 1 --etcd "$etcd" --zookeeper-java "$JDK_25/bin/java" --out "bench-results/$1-$2-$3" \
    --systems "$2" --cases "$3" "${@:4}" -- --seed "$1" --nodes "${nodes:-36}"
}

for seed in 8101 8102 8103; do    # series A
  run $seed floor,tidepool,etcd-pinned,zookeeper storm,bursts,at-once
  run $seed baseline storm --baseline ../baseline
  run $seed etcd storm,bursts,at-once
done

rates=--rates=6000,10000,12000,14000,16000,18000,20000,25000    # series B
run 8201 floor,tidepool storm,attach,paused
run 8202 floor,tidepool cold,hot,zone
run 8203 tidepool,etcd-pinned,zookeeper rate,frozen $rates
for seed in 8204 8208; do nodes=132 run $seed floor,tidepool storm; done
for seed in 8206 8207; do run $seed tidepool,etcd-pinned,zookeeper rate $rates; done
run 8205 tidepool footprint
run 8209 floor,tidepool storm,cold
run 8210 floor,tidepool paused,zone

for seed in 8301 8302 8303; do    # series C
  run $seed floor,tidepool storm,attach
  run $seed baseline,etcd-pinned,zookeeper storm --baseline ../baseline
done
run 8304 floor,tidepool footprint,paused,cold,at-once

git worktree add ../0.2.0 9dbcb4c
for seed in 8501 8502 8503 8504; do    # series E; F is 8503 to 8508, without the zone
  for checkout in ../0.2.0 .; do (
    cd $checkout
    run $seed floor,tidepool storm
    zone=$(mktemp -d)    # by hand, to keep the history
    ./tidepool workload zone-death $zone/w --full --seed $seed
    ./tidepool replay $zone/w --history $zone/history.csv
    ./tidepool verify $zone/w $zone/history.csv
  ) done
done

bench/run --plot journal/storm.csv >journal/storm.svg    # storm.csv holds rows of the runs' timeline.csv
```

## 0.4.0

The fleet has 2,000,000 volumes on 36 nodes. All of it, with the load generator, runs on one virtual machine with 32 AMD
EPYC cores, one disk and Java 17 (ZooKeeper on 25). A cell lists every run in order, and waits are in ms. The verifier
found no wrong answer, and every promote was granted. **Every target is missed**.

| measure | Tidepool | 0.3.0 | ZooKeeper | etcd | the floor | target |
| --- | --- | --- | --- | --- | --- | --- |
| **`waves`: the promotes' p99** | **937, 829, 803** | 726, 1,040, 940 | 320, 402, 470 | 921, 728 | 84, 101, 68 | a third of the best peer's, and 3 floors |
| their p50 | 186, 214, 158 | 155, 230, 189 | 84, 96, 84 | 233, 285 | 2.7, 4.9, 5.5 | |
| the attaches' p99 | 578, 382, 277 | 478, 710, 762 | | | | |
| the rack's return: the longest of 60,000 checks | 750, 1,427, 1,427 | 854, 2,304, 2,076 | | | | 1,000 |
| the longest of all other work | 927, 780, 573 | 898, 5,268, 2,942 | | | | |
| the promotes' p99 on Java 25, with the third seed | 743 | | | | | |
| the same on 132 nodes, and Java 17 † | 3,389, and 6,257 other operations unanswered | | | | 71 | twice that on 36 |
| `at-once`, s † | 1.65, 1.65, 1.86 | 1.88, 2.09, 2.08 | 1.64, 1.67, 1.61 | 2.37, 2.25 | 0.42, 0.46, 0.48 | half the best peer's |
| a node's CPU for a request, µs † | 49, 53, 56 | 55, 62, 62 | | | | 15 |
| a client's CPU for a promote, µs † | 261, 228, 285 | 259, 257, 263 | | | | 70 |
| `storm`, evenly over 10 s: p99 † | 41 | | | | 2.7 | 1.5 floors |
| `attach`, the same with attaches † | 162 | | | | | 2 floors |
| `rate`: writes a second † ‡ | 16,000 | | | | | 50,000 |
| `stale`: reads unanswered, of over a million ‡ | 8,121 | | | | | none |
| `zone`: the longest promote; the longest of other work ‡ | 929; 8,287 | | | | 26 | 1,000 |
| `start`, s ‡ | 4.4, 4.0, 3.7 | 6.2, 4.6, 4.7 | | | | 3 |
| a node's CPU until then, s ‡ | 6.6, 6.0, 5.9 | 7.4, 5.7, 5.7 | | | | 3 |
| creating the volumes, s | 28, 34, 31 | 29, 28, 31 | 13, 14, 15 | 11, 11 | | |

† Tidepool played with `--trim`, and a warm-up of 2 to 5 s except in `rate`. The peers always hold all volumes.
‡ Commit `31c4e6d`, on a quiet host, with seeds 9101 to 9103.

The other rows are of commit `fd81a16`, with seeds 9201 to 9203, on one host where the systems took turns. That host had
other tenants: its cores waited for it 36 to 237 s in each turn of 3 to 5 minutes, and longest in the turn with `storm` and `attach`.
So the three runs of `waves` do not show a change from 0.3.0.

**The even storm is slower than in 0.3.0**, because repair now runs during it. On a quiet host, three trimmed storms of 7 s had a p99 of 20 to 26 ms, where 0.3.0 has about 7.
The table's row is from before repair [gave way to failovers](../docs/repair.md#pace).

[waves](waves.md) has the profiles.

### How they were measured

**Footprint.** Seven nodes, so each holds every volume. Memory is the growth from 100,000 to 400,000 replicas, divided
by 300,000: the live heap after a full collection, and the resident size before it. Idle CPU is the mean over 15 s,
from 15 s after the last creation, and again, settled, from about 2 minutes after it. For the restart, one node is killed and three are stopped, so that no write can
succeed without its vote; the time runs from starting its process to the first write granted, with its files cached.

The peers had at most 4,000 requests in flight, and created 1,000 records in each transaction. Afterwards 100 deposed copies promoted at an old epoch, and every
volume was read back. Tidepool got a new cluster for each case, and a peer one for all cases of a run. The load generator played all 40,000 clients on 16 threads of one JVM.

### The peers' settings

Both suspect a silent leader after 1 s. The driver asks every member for its state each 25 ms and moves at once, which
is faster than their own clients.

| system | layout | settings |
| --- | --- | --- |
| `etcd` | members and driver share all cores | pre-vote, `GOGC=200` |
| `etcd-pinned` | 3 cores for each member, `SCHED_BATCH`; the driver has the rest | the same |
| `zookeeper` | 2 cores for each member, likewise | 3.9.6, G1 with 3 GB, asynchronous sending; snapshots rare; ACL checks, digests and metrics off. `--zookeeper-java` names a newer JVM |

The floor does not repeat a request, so a datagram lost to a small `net.core.rmem_max` can leave it unanswered.

### Repair

`experiments/repair/felt.py` replays a [workload](../docs/workloads.md) and gives the time until all cells are whole, the CPU for each swap, and the clients' waits.
All ran on a 32-core AMD EPYC virtual machine. The first three rows are single runs beside other work. The rest are single runs or ranges on a machine of their own,
with the pace set a little above and below the one of 0.4.0. Every history verified, and nothing went unanswered.

| Case | Cores | Whole, from the fault | CPU a swap | p99 of requests, without and during the repair |
| --- | --- | --- | --- | --- |
| `node-death --volumes 8600`, on 12 nodes: 4,900 seats | 32, shared | 3.8 s | 1.8 ms | 4 ms; 11 |
| `storm --volumes 8600 --failovers 1500`: the rack's one node has 5,100 seats | 32, shared | 3.3 s, during the storm | 1.7 ms | 4 ms; 7. For promotes 5 ms; 18 |
| `node-death --nodes 24 --rate 2000` with `DEATHS=5,10,25,30,35`: six deaths, 34,500 swaps | 32, shared | 3.9 s after the last | 0.8 ms | 3 ms; 15 |
| `node-death --nodes 36 --volumes 20000 --rate 900`: 3,900 seats | 8 | 3.8 to 4.8 s, and once 7.4 | 2.3 to 3.9 ms | 5 ms; 40 to 140, and once 440 |
| `drain`, at that size | 8 | 2.8 to 3.8 s | 2.3 to 2.9 ms | 5 ms; 30 to 110 |
| `node-death --volumes 172000`, on 12 nodes: 102,000 seats | 16; 8 | 10 s; 21 s | 0.6 ms; 0.8 ms | 3 to 7 ms; 10 to 23 |
| `node-death --full --nodes 126 --rate 3000`: 116,000 seats | 32 | 18 s | 1.7 ms | 3 ms; 37 |

About 2 s pass before a death is known. So where several nodes share a core, clients do feel a repair for the seconds that it lasts.
The [journal](cheap-repair.md) has each run.

### Watches, and the sample block store

With a watcher on each volume of a storm of 60,000 promotes, half heard within 13 ms of the grant, 99% within 33 ms, and all within 95 ms. Members send no news while a promote
waits, but it does take some of their CPU. These figures are from `experiments/inventory`, with 2,000,000 volumes on 36 nodes, on one busy machine with 32 AMD EPYC cores.

`examples/harborline/check` has `fio` and `qemu-io` judge the Java servers, and the Python ones on their agents. During each
fault a `fio` job writes blocks that are never written again, and during two of them another rewrites and verifies blocks as fast
as it can. `qemu-io` writes others at the start, and reads them after each fault. After a fourth failover all of them must read back. The stall is the longest
wait that `fio` saw for one request. nftables makes the cuts, and a Python server's agent is killed with it.

| fault | Java | Python |
| --- | --- | --- |
| the primary is killed | 1.08 s | 1.08 s |
| the primary reaches only its host | 1.10 s | 1.08 s |
| the two copies lose each other | 1.07 s | 1.05 s |

Both wait for 1 s of silence before they promote. The figures are from one run, on a busy 32-core AMD EPYC machine.

### A recovery

`experiments/recovery/drill 50000` loses 4 of 7 nodes, follows the runbook and checks every volume. With 4,096 shards, on 6 shared
cores, the catalog took 48 s, the plan 6 s and the volumes 61 s (one run). Cells whose lost members were wiped, and not removed, each cost a
timeout of 3 s, 512 at a time.

### Gossip and failure detection

These are simulated, with one seed, 0.1 to 1 ms a hop, and no CPU or sync time. They were taken before 0.4.0, which adds [ticks](../docs/disks.md)
and versions to a node's traffic. The [journal](roster.md#simulated-cost-before-040) has the bytes and messages.

| nodes | 36 | 300 | 2,800 |
| --- | --- | --- | --- |
| a change reaches all | 0.07 s | 0.11 s | 0.15 s |
| all know of a killed node: mean, worst of 10 | 2.0 s, 2.2 s | 2.0 s, 2.1 s | 2.0 s, 2.4 s |
| all know of a dead rack; a dead zone | 2.4 s; 3.0 s | 2.9 s; 3.4 s | 3.0 s; 3.8 s |

To repeat the last column, run `dev.tidepool.health.GossipAtScale 2800 66 40000 4096` from the test classes of `node`, with `-Xmx20g`. The arguments are
the nodes, racks, servers and shards. It takes several minutes.

### One overloaded core

Before 0.4.0, nine nodes on one core answered 6,200 to 7,700 operations a second when offered from 2 to 12 times that. They granted every
promote, with a p99 of at most 235 ms, and none grew past 174 MiB. That has not been measured again for 0.4.0. The
[journal](overload.md#figures-before-040) has each run, and those of hot spots and stale crowds. To repeat one:

```sh
./tidepool workload flood /tmp/w --nodes 9 --zones 1 --volumes 100000 --failovers 600 --rate 500 --warmup-ms 12000 \
  --servers 600 --load-rate 65000
experiments/overload/confined.py /tmp/w --history /tmp/h.csv --scratch /tmp --node-cores 0 --generator-cores 1-5 \
  --confine-at 10 --loops 4 --heap 4g
```

`OverloadFigures`, in the tests of `node`, runs the real client and member code in virtual time, on seven nodes that serve 2,170 writes a second.
With 2, 10, 100 and 600 servers writing one volume, 1,000 times a second in all, every write is answered. The p99 waits
are 13 ms, 45 ms, 0.35 s and 5.2 s. Writers [take turns](../docs/protocol.md#rivals), so the wait is about their number times one
slot, and slower disks or networks lengthen it. An attach beside 100 writers took at most 6 ms. One volume serves at most 32 writes a slot.

## On the way to 0.5.0

Commit `1644d38` recorded these figures for one machine.

The 36 nodes, their 2,000,000 volumes and the load generator share a virtual machine with 32 AMD EPYC cores, one disk and Java 17 (ZooKeeper has 25). A cell lists every run, with
seeds from 9501 up, and waits are in ms. The verifier found no wrong answer, and every promote was granted.

| measure | Tidepool | ZooKeeper | the floor | etcd † | 0.4.0 † | target |
| --- | --- | --- | --- | --- | --- | --- |
| **`waves`: the promotes' p99** | **290, 177, 192** | 488, 347, 423 | 36, 130, 41 | 879 | 770 | half the best peer's: met in one run of three |
| their p50 | 25, 46, 21 | 120, 142, 99 | 4, 10, 5 | 231 | 199 | |
| the attaches' p99 | 195, 80, 22 | | | | 313 | |
| the longest check of the returning rack | 43, 184, 13 | | | | 1,539 | 1,000: met |
| `at-once`, s | 0.81, 0.72, 0.68 | 1.69, 1.67, 1.57 | 0.43, 0.41, 0.45 | 2.16 | 1.51 | half the best peer's: met |
| a node's CPU for a request, µs | 25, 22, 22 | | | | 44 | 18: missed |
| a client's CPU for a promote, µs | 150, 141, 129 | | | | 247 | 100: missed |
| `storm`: p99 | 5.9, 3.5, 3.2 | | 3.0, 2.4, 2.4 | | | 5: met in two runs |
| `rate`: writes a second | 35,000 in each | | | | | 40,000: missed |
| `zone`: the promotes' p99 | 8.8, 8.5 | | | | | |
| the longest other wait during the outage | 557, 646 | | | | | 1,000: met |
| checks unanswered as the zone returns | 4, 12 | | | | | none: missed |
| `stale`: the reads' p99, with all answered | 104, 76 | | | | | |
| `start`, s | 5.2, 5.2 | | | | | |

† One run with seed 9503, on another such machine. etcd had cores of its own, which suited it better.

The machines had other tenants, which took most from the first run of `waves` and of `storm`. In `rate`, two runs had a p99 of 75 and 54 ms at 30,000 a second, and yet held 35,000.
The [journal](full-machine.md) has the profiles, and what the load generator's own settings gain.

## 0.5.0 on the fleet

These are two runs with 2,800 nodes and 2,000,000 volumes on 992 virtual machines. The second is of later code, on a noisier network. Waits are in ms, and a case that was played twice has both figures.
The verifier found no wrong answer and no lost write. In the second run 111 machines could not fetch the roster in time and sent nothing, so its storms had 50,000 promotes and not 60,000.

| case | first run | second run | target |
| --- | --- | --- | --- |
| **`waves`: the promotes' p99.** All were granted | **74, 60** | **752, 81**. The first storm's senders were late | 40: missed |
| their p99 before sending | 10, 11 | 708, 11 | |
| a ping's p99 | 25, 22 | 45, 27 | |
| the same on ZooKeeper | 359, 554 | | Tidepool in a third of that: met |
| the rack returns: the p99 and longest wait of its deposed primaries, which were all refused | 802, 1,981; 5,982 | 4,029, 5,423; 6,805 | all in 1,000: missed |
| `deaths`: the promotes' p99, and a ping's | 198, 54, while 331 agents started | 61, 30 | twice that of `waves`: met in the second |
| until no cell was short, from the first death | 15 s | 13 s | 15 s: met |
| `stale`: 1,000,000 reads | All answered: p99 113, longest 861 | | all answered: met |
| `cuts`: writes that reached a majority and committed during their cut | 37,672 of 37,676 | 35,440 of 35,442 | all: not shown |
| the same through agents | 729 of 731 | 261 of 261 | |
| `rollout` | | Stopped at its first machine, by that machine's test | in the first stage: met |
| `power`, from the restart | No recovery within 4 minutes | Nothing lost. Half of the writes still failed at 27 s. At 220 s, 94% of all cells were whole, and 0.06% had no quorum | commits in 10 s and whole in 2 minutes: missed |

The machines set much of the limit. Their network runs through tunnels on the same cores, and a ping's median was 2 ms. A one-core machine is full at about 1,400 datagrams a second each way.
After the second power cut, its three nodes needed a median of 24 s to start, and 164 s at worst. Who reaches a majority in `cuts` is judged by the members from before the play.

| smaller fleets of the same density | `waves`: p99 | other cases |
| --- | --- | --- |
| 250 machines, 500,000 volumes | 82, 44, beside a ping's p99 of 50 and 8 | Every deposed primary was refused within 383 |
| 66 machines, 130,000 volumes | 23, 25, where 0.4.0 had 70. On another day, 47, 30 | After a zone's power cut, most writes committed from 10 to 15 s on, and cells were whole in 125 s |

The [journal](fleet-waves.md) has each run's commit, and what went wrong.

## 0.5.0 on one machine

The 36 nodes, their 2,000,000 volumes and the load generator share a virtual machine with 32 AMD EPYC cores, one disk and Java 17 (ZooKeeper has 25). A cell lists the runs, with
seeds from 9601 up, and waits are in ms. The verifier found no wrong answer, and every promote was granted.

| measure | Tidepool | ZooKeeper | etcd | the floor | 0.4.0 | target |
| --- | --- | --- | --- | --- | --- | --- |
| **`waves`: the promotes' p99** | **246, 191, 200** | 381, 455, 449 | 661, 703, 808 | 81, 49, 65 | 1,433, 1,047, 618 | half the best peer's: met in two runs |
| their p50 | 20, 15, 21 | 59, 79, 94 | 213, 240, 297 | 6, 4, 5 | 196, 132, 153 | |
| the attaches' p99 | 29, 73, 19 | | | | 746, 824, 275 | |
| the longest check of the returning rack | 11, 12, 9 | | | | 1,661, 901, 589 | 1,000: met |
| `at-once`, s | 0.76, 0.79, 0.75 | 1.18, 1.80, 1.76 | 2.10, 2.20, 2.67 | 0.39, 0.44, 0.44 | 1.62 | half the best peer's: met in two runs |
| a node's CPU for a request, µs | 24, 25, 23 | | | | 47 | 18: missed |
| a client's CPU for a promote, µs | 129, 129, 140 | | | | 271 | 100: missed |
| `storm`: p99 | 4.1, 4.5, 5.4 | | | 2.9, 2.7, 3.0 | | 5: met in two runs |
| `rate`: writes a second | 25,000, 30,000, 35,000 | | | | | 40,000: missed |
| `zone`: the promotes' p99 | 11, 11, 12 | | | | | |
| the longest other wait during the outage | 312, 358, 449 | | | | | 1,000: met |
| checks unanswered as the zone returns | 0, 0, 0 | | | | | none: met |
| `stale`: the reads' p99, with all answered | 298, 323 | | | | | |
| `start`, s | 6.2, 5.1, 5.5 | | | | | |

etcd had cores of its own. The runs took several such machines, and only 0.4.0's third did not share one with its rivals. The machines had other tenants, which took most from `rate` and the first `storm`. The third `rate` had a p99 of 107 ms at 30,000, and yet held 35,000.
See [each run's commit](#the-runs-of-050) and [the profiles](full-machine.md).

## The runs of 0.5.0

These are the runs behind [the table of 0.5.0](#050-on-one-machine). 0.4.0 is `5428508`, played through `--baseline`.
The last column is the steal time of all cores, for each seed.

| machine | commit | cases | seeds | cores waited for the host, s |
| --- | --- | --- | --- | --- |
| 1 | `9105950` | `waves` and `at-once`, with the peers and the floor | 9601, 9602 | 36, 67 |
| 1 | `5428508`, before each of those turns | `waves`, and `at-once` with the first seed | 9601 to 9603 | 65, 16, 12 |
| 2 | `4a98a3a` | `storm`; `zone`; `start` | 9601 to 9603 | 91, 13, 18; 29, 17, 17; 0, 0, 1 |
| 2 | `4a98a3a` | `rate`; `stale` | 9601, 9602 | 174, 55; 41, 31 |
| 3 | `507d8a1` | `waves` and `at-once`, with the peers and the floor | 9603 | 25 |
| 4 | `2577084` | `rate` | 9603 | 150 |

Between these commits of 0.5.0, the only change on a promote's path gave a name to a lambda. Machine 1 also played seed 9603, but our own time limit stopped it during etcd's turn,
and its figures were lost unseen, except ZooKeeper's 1.41 s for `at-once`. So machine 3 played that seed again.

**`rate`, `stale` and the promotes of `zone` are worse than in the table above.** The rate held 35,000 in only one run of three, the stale reads' p99 is about three times as long, and the p99 of `zone` rose from 9 ms to 11.
The hosts differ, and we did not play the older commit beside the new one. So we do not know whether the code or the host is the cause.

| `rate`: the p99 in ms at | 20,000 | 25,000 | 30,000 | 35,000 | 40,000 |
| --- | --- | --- | --- | --- | --- |
| seed 9601 | 16 | 21 | 88 | 302 | 2,302 |
| seed 9602 | 13 | 15 | 23 | 129 | 3,994, and 2 writes unanswered |
| seed 9603 | 13 | 15 | 107 | 27 | 1,596 |

In `stale`, the promotes' p99 was 151 and 121 ms. In `zone`, the returning zone's longest check took 456, 547 and 656 ms.
`start` cost a node 7.3, 6.3 and 6.5 s of CPU. `footprint` and etcd without cores of its own were not measured again.

## On the way to 0.6.0

`waves` with seed 9601, three times in turns with 0.5.0. Waits are in ms, and each row has those of 0.5.0 first. The [next section](#what-the-fixes-of-060-cost) has the last such runs.

| commit | the promotes' p50 | their p99 | the attaches' p99 |
| --- | --- | --- | --- |
| `2f1fbceb` | 14, 25, 14; 62, 63, 74 | 235, 298, 215; 510, 596, 464 | 26, 40, 30; 220, 233, 187 |
| `338cfafb` | 18, 19, 19; 128, 101, 107 | 270, 270, 257; 702, 515, 683 | 32, 33, 33; 357, 260, 272 |
| `6767d5e4` | 16, 16, 16; 102, 122, 108 | 219, 206, 207; 705, 468, 654 | 26, 27, 23; 273, 223, 294 |

A whole run took 1.38 times the CPU of 0.5.0, at `338cfafb` and at `1d562b0d`, 1.49 times at `6767d5e4`, and 1.39 at `ef68439d`. At `1d562b0d` the promotes' p99 was 715, 715 and 673 ms, against 252, 261 and 285.

## What the fixes of 0.6.0 cost

Each commit ran `bench/run --systems tidepool --cases waves --runs 1 -- --seed 9601` three times, in turns, on 32 AMD EPYC cores with Java 17. Waits are in ms.
Every operation was answered, and the verifier found no wrong answer. The slowdown has not been traced to single fixes.

| `waves` | 0.5.0 | 0.6.0, at ef68439d |
| --- | --- | --- |
| the promotes' p99 | 358, 284, 251 | 1,016, 777, 1,073 |
| their p50 | 39, 21, 19 | 139, 132, 145 |
| the attaches' p99 | 61, 46, 33 | 538, 407, 415 |
| the longest check of the returning rack | 21, 10, 8 | 341, 310, 184 |
| seconds to create the volumes | 34, 26, 26 | 38, 39, 38 |

## 0.6.0 beside ZooKeeper

The README gave this table of the promotes' p99 in `waves`, on one 32-core machine. The goal of a third of ZooKeeper's wait was missed.

| | Tidepool 0.6.0, with the rack dead | ZooKeeper, healthy | the machine's floor |
| --- | --- | --- | --- |
| On a calm host | 537 ms | 523 ms | 58 ms |
| On a noisy host | 2,548 ms | 1,432 ms | 283 ms |

## On the way to 0.7.0

`waves` with seed 9601, three times in turns. `655241ed` has one round of Paxos, and came before any work on speed. Its runs lie within the range of those of 0.6.0, so they show no gain.

| commit | the promotes' p99, ms |
| --- | --- |
| 0.6.0 | 1,046, 513, 890 |
| `655241ed` | 696, 1,045, 880 |

### After the first work on speed

`6d8bb14a` took turns with 0.6.0, ZooKeeper and the floor, on 32 AMD EPYC cores with Java 17 (ZooKeeper had 25). A cell lists the runs with seeds 9711, 9712 and 9713, which had not been used for tuning until then. Waits are in ms.
Every promote was granted, every operation was answered, and the verifier found no wrong answer.

| `waves` | `6d8bb14a` | 0.6.0, at 25b9760d | ZooKeeper | the floor |
| --- | --- | --- | --- | --- |
| **the promotes' p99** | **217, 117, 161** | 661, 387, 534 | 393, 368, 421 | 57, 36, 30 |
| that p99 ÷ ZooKeeper's | 0.55, 0.32, 0.38 | 1.68, 1.05, 1.27 | | |
| their p50 | 33, 21, 45 | 147, 101, 167 | 123, 121, 124 | 7, 5, 8 |
| their longest wait | 247, 151, 225 | 776, 477, 653 | 402, 392, 440 | 68, 46, 38 |
| the attaches' p99 | 100, 117, 49 | 547, 284, 502 | | |
| the longest check of the returning rack | 66, 31, 59 | 186, 57, 187 | | |
| the longest wait of the rest, attaches included | 233, 212, 125 | 1,048, 508, 1,034 | | |
| seconds to create the volumes | 31, 27, 30 | 40, 34, 39 | 12, 12, 14 | |

**Both targets were missed.** The p99 was within a third of ZooKeeper's in only one run, and within half in two.

Two things favoured `6d8bb14a` over 0.6.0. Its load generator had [a longer warm-up](client-rehearsal.md). And all cores together waited 67, 3 and 194 s for the host during the turns of 0.6.0, but 13, 4 and 31 s during those of the rest. So the second seed compares best.

### On a busy host

A rack dies, and 60,000 of 2,000,000 volumes fail over in `waves`. A cell lists the runs with seeds 9721, 9722 and 9723, which were not used for tuning. Waits are in ms.
Every promote was granted, every operation was answered, and the verifier found no wrong answer.

| `waves` | 0.7.0, at 59c983cb | 0.6.0, at 25b9760d | ZooKeeper | the floor |
| --- | --- | --- | --- | --- |
| **the promotes' p99** | **172, 367, 318** | 476, 1,555, 1,137 | 344, 626, 626 | 43, 78, 50 |
| that p99 ÷ ZooKeeper's | 0.50, 0.59, 0.51 | 1.38, 2.48, 1.82 | | |
| their p50 | 40, 105, 119 | 173, 401, 276 | 130, 127, 169 | 10, 25, 16 |
| their longest wait | 226, 449, 406 | 613, 1,987, 1,272 | 375, 641, 641 | 52, 89, 61 |
| the attaches' p99 | 125, 201, 279 | 973, 1,823, 2,165 | | |
| the longest check of the returning rack | 151, 371, 937 | 396, 2,384, 1,114 | | |
| the longest wait of the rest, attaches included | 234, 453, 480 | 3,196, 4,662, 5,567 | | |
| seconds to create the volumes | 28, 44, 38 | 44, 71, 47 | 15, 23, 20 | |
| seconds that the whole turn took | 103, 132, 124 | 116, 138, 117 | 40, 51, 48 | 9, 10, 11 |
| seconds that all cores together waited for the host in it | 55, 543, 364 | 206, 1,263, 387 | 4, 15, 15 | 0, 0, 2 |

**Both targets are missed.** The p99 was within a third of ZooKeeper's in no run. It should at least be within half in every run, but was at that limit in the first and over it in the others.

The systems took turns [on one machine](../docs/benchmark.md#the-method-on-one-machine) with 32 AMD EPYC cores and Java 17 (ZooKeeper had 25). etcd and the other cases were not run. For each seed:

```sh
bench/run --systems tidepool --cases waves --runs 1 -- --seed "$seed"    # in a checkout of 0.6.0
bench/run --systems tidepool,zookeeper,floor --zookeeper-java "$JDK_25/bin/java" --cases waves --runs 1 -- --seed "$seed"
```

Three things limit these comparisons:

- The load generator's warm-up favours 0.7.0 over 0.6.0. It rehearses 15,000 volumes against stubs, where that of 0.6.0 rehearses 2,560. The journal has [runs both ways](client-rehearsal.md).
- The host had busy tenants, as the last row shows (the steal time in `/proc/stat`). They took more from Tidepool's turns than from ZooKeeper's, and most from those of 0.6.0. The first seed was the calmest, and the third treated the two releases most alike.
- [An earlier commit of 0.7.0](#after-the-first-work-on-speed) had a lower p99 and ratio than any of these in two runs of three, with other seeds on a calmer host. The two did not take turns, so we do not know whether the code has become slower.

### After the later fixes

Had the fixes since `59c983cb` cost anything? It took turns with `a8bfdef3` on one machine, with the new seeds 52811, 52812 and 52813. The [manual](benchmarks-to-0.9.0.md#failovers-in-waves) has the command. In these turns ZooKeeper's p99 was 478, 483 and 391 ms, and the floor's 40, 39 and 34.

| `waves`, ms | `59c983cb` | `a8bfdef3` |
| --- | --- | --- |
| the promotes' p99 | 277, 210, 277 | 240, 265, 301 |
| that p99 ÷ ZooKeeper's | 0.58, 0.43, 0.71 | 0.50, 0.55, 0.77 |
| their p50 | 51, 47, 28 | 53, 57, 46 |
| their longest wait | 333, 252, 324 | 290, 335, 410 |
| the attaches' p99 | 269, 140, 40 | 222, 170, 117 |
| the longest check of the returning rack | 227, 54, 47 | 44, 50, 52 |
| seconds to create the volumes | 29.6, 29.1, 28.8 | 31.6, 30.5, 32.0 |
| seconds that all cores together waited for the host | 65, 42, 51 | 36, 11, 30 |

The later commit had the higher p99 in two runs of three, and the ranges overlap, so three runs show no change there. But its p50 was higher in all three, and it created the volumes
5 to 11% more slowly, although the host took less from it. That suggests a small cost, which we have not traced.

A second machine played the same seeds on `a8bfdef3`, with a p99 of 312, 293 and 244 ms. So one commit and seed differ by up to 72 ms between runs, which is as much as the two commits did.
There `at-once` took 0.91, 0.96 and 0.76 s, where [0.5.0](#050-on-one-machine) had 0.76, 0.79 and 0.75 on other hosts. A client's CPU for a promote was about 160 µs, against 130.
The ratio to ZooKeeper also rose because ZooKeeper was quicker in two runs, 1.33 s against about 1.8. This time it had a new cluster for that case, with no `waves` before it.

### Before the release

`c64e0bbb` took turns with ZooKeeper on the new seeds 61921 to 61923. Its p99 was 344, 342 and 388 ms, or 0.85, 0.84 and 0.77 of ZooKeeper's. We suspected the fixes since `a8bfdef3`,
but the floor was also about twice as slow as in the runs above. So the two commits took turns on another machine, with the same seeds.

| `waves`, ms | `a8bfdef3` | `c64e0bbb` |
| --- | --- | --- |
| the promotes' p99 | 261, 285, 241 | 274, 207, 300 |
| their p50 | 47, 24, 37 | 60, 23, 59 |
| the attaches' p99 | 156, 148, 132 | 185, 104, 187 |
| CPU seconds of the whole turn | 1,606, 1,483, 1,427 | 1,456, 1,477, 1,476 |
| seconds that all cores together waited for the host | 29, 24, 14 | 132, 26, 126 |

These show no change. The later commit was slower just in the two turns in which the host took five times as much or more. The manual gives the worse runs, since only those had a peer beside them.
