# Benchmarks from 0.7.0 to the first leaders

These figures stood in [the manual](../docs/benchmark.md), which has the method. They are of 0.7.0, except in the sections on 0.8.0 and on leaders.
The systems took turns on one machine with 32 AMD EPYC cores and Java 17 (ZooKeeper had 25). A cell lists three runs, with seeds that were not used for tuning. Waits are in ms.

## Failovers in waves

A rack dies, and 60,000 of 2,000,000 volumes fail over. Every promote was granted, every operation was answered, and the verifier found no wrong answer.
The commit was c64e0bbb, and the seeds were 61921 to 61923.

| `waves` | Tidepool | ZooKeeper | the floor |
| --- | --- | --- | --- |
| **the promotes' p99** | **344, 342, 388** | 403, 405, 506 | 70, 58, 95 |
| that p99 ÷ ZooKeeper's | 0.85, 0.84, 0.77 | | |
| their p50 | 84, 31, 88 | 128, 72, 111 | 10, 4, 5 |
| their longest wait | 419, 417, 456 | 421, 433, 518 | 78, 70, 107 |
| the attaches' p99 | 253, 220, 455 | | |
| the longest check of the returning rack | 40, 148, 119 | | |
| the longest wait of the rest, attaches included | 415, 432, 1,115 | | |
| seconds to create the volumes | 38, 31, 30 | 16, 16, 13 | |
| seconds that the whole turn took | 123, 112, 116 | 54, 51, 48 | 16, 18, 20 |

**Both targets are missed in every run.** The p99 should be within half of ZooKeeper's, and the aim is a third.
The host had other tenants. The cores waited for it for 2 to 4% of Tidepool's turns, and hardly at all in the others.
On another such machine, where no peer was run, the same commit and seeds had a p99 of 274, 207 and 300.

```sh
# for each seed, and each of tidepool, zookeeper and floor
bench/run --systems "$system" --zookeeper-java "$JDK_25/bin/java" --cases waves --runs 1 -- --seed "$seed"
```

## 0.8.0 beside 0.7.0

0.8.0 is slower in `waves`, which is [the cost of its fixes](cost-of-the-fixes.md). Here it ran on clusters that 0.7.0 had founded and filled, and that were then upgraded node by node to level 6.
The commits were b8e8ee2d and b8c11e6f, and every run had the seed 61921. Every promote was granted, every operation was answered, and the verifier found no wrong answer.

| `waves` | 0.8.0, upgraded | 0.7.0 |
| --- | --- | --- |
| **the promotes' p99** | **676, 711, 878** | 253, 256, 279 |
| their p50 | 147, 169, 167 | 47, 56, 64 |
| their longest wait | 871, 850, 989 | 292, 307, 327 |
| the attaches' p99 | 930, 1,301, 971 | 144, 155, 192 |
| the longest check of the returning rack | 204, 166, 178 | 42, 45, 50 |
| the longest wait of the rest, attaches included | 1,780, 3,753, 2,829 | 311, 310, 357 |
| seconds to upgrade the 36 nodes, with no load | 87, 89, 89 | |

```sh
git worktree add ../0.7.0 b8c11e6f
bench/run --systems baseline,tidepool --baseline ../0.7.0 --upgrade-from ../0.7.0 --cases waves -- --seed 61921
```

That command plays both columns in turns. For the figures above, each checkout ran its own `bench/run`.
One run of that command at the later commit 8ad95174 verified too, with a p99 of 682 beside 297. The journal says [where the time goes](where-the-time-goes.md).

## Through leaders

This is `waves` on 0.9.0 at ae61eb14, with all defaults and the seeds 92711 to 92713. Every operation was answered, and the verifier found no wrong answer.

| `waves` | Tidepool | ZooKeeper |
| --- | --- | --- |
| **the promotes' p99** | **231, 243, 302** | 343, 396, 458 |
| that p99 ÷ ZooKeeper's | 0.67, 0.61, 0.66 | |
| their p50 | 25, 40, 32 | 97, 53, 121 |
| their longest wait | 274, 289, 352 | 367, 406, 463 |
| the attaches' p99 | 223, 257, 212 | |
| the checks' p99 | 83, 118, 233 | |
| the longest wait of any operation | 4,125, 4,071, 4,096 | |
| seconds that all cores together waited for the host | 10, 113, 32 | 1, 0, 0 |

**The target, a quarter of ZooKeeper's p99, is missed in every run,** and so is the aim of an eighth.
Shortly before, at earlier commits and with other seeds and machines, the same benchmark gave [0.23 to 0.89](time-through-leaders.md#after-the-work-on-pauses-and-naps) of ZooKeeper's p99. A repeat of this commit and these seeds, with no peer beside it, gave 480, 506 and 228.
The journal says [where the time goes](time-through-leaders.md#after-the-later-changes-to-leaders).

```sh
./tidepool workload waves /tmp/waves --full --seed "$seed"
experiments/lead/measure.py /tmp/waves
bench/run --systems zookeeper --zookeeper-java "$JDK_25/bin/java" --cases waves --runs 1 -- --seed "$seed"
```

### Its other cases

Each ran once, and every history verified. ZooKeeper took turns only in `at-once` and `rate`, which had all 2,000,000 volumes. The others had only those that they touch.
Unless a row names a commit, it is of 58bf14d3 with [a later first ping](../experiments/lead/later-hedge.patch). That commit lacks a cure for slow anchors, before which `zone-waves` had a p99 of 3.2 s and left 100,000 calls unanswered.

| case | result | target | met |
| --- | --- | --- | --- |
| `at-once` | The last answer came after 0.57 s, and ZooKeeper's after 1.23 | a quarter of ZooKeeper's | no |
| A node is paused at the crest of a wave of 14,000 | p99 123, longest 202. Without the pause that wave had 33 to 83 | twice the calm p99, and none over 1 s | unsure |
| Two nodes die at the crest of one of 25,000 | p99 369, longest 745. In the next wave the longest was 2,231 | the same | no |
| `zone-waves`, at d20cdfcb | All promotes and attaches were answered. The promotes' p99 was 1,436, and the longest 1,765. 1,182 of 413,901 checks went unanswered | all answered, and a p99 of 1,570 | the p99 only |
| `zone-power` | All promotes were answered, with a p99 of 3,361. 337 attaches and 10 other calls went unanswered | the same | no |
| `waves` on 126 nodes | p99 637, longest 1,087. 21 checks went unanswered | all answered, and no promote over 1 s | no |
| `stale-drain` | The promotes' p99 was 1,578, and the longest 6,582. 8% of 1,085,509 reads went unanswered | the same | no |
| `rate`, in steps of 3 s | The p99 was 39 at 30,000 writes a second, 79 at 45,000 and 622 at 60,000. From 80,000 some went unanswered. ZooKeeper's was 55 at 20,000 and 119 at 30,000 | twice the better peer's rate under 50 ms | unsure: no lower step was run, nor etcd |
| A lone promote, put and read on 9 nodes, at 5efc08b8 | p50 2.1, 2.4 and 0.7. 0.8.0 had 2.1, 2.4 and 0.5 | no promote slower, and nothing twice as slow | at the p50. A read's p99 is 2.6 for 0.9 |

```sh
bench/run --systems zookeeper,tidepool --cases at-once,rate --rates 20000,30000,45000,60000,80000,100000 --hold-seconds 3 --runs 1 -- --seed 7412 --warmup-ms 4000
./tidepool workload zone-waves /tmp/w --full --trim --seed 7411 --warmup-ms 4000    # then replay and verify
experiments/waves/lone.py ../0.8.0 . --runs 1
```

## All at once, and etcd

These ran on another such machine, at the earlier commit a8bfdef3, with seeds 52811 to 52813. Again every promote was granted and no answer was wrong. In `at-once`, the 60,000 promotes are due at one moment. etcd 3.5 had cores of its own.

| measure | Tidepool | ZooKeeper | etcd | the floor |
| --- | --- | --- | --- | --- |
| **`at-once`: seconds until the last answer** | **0.91, 0.96, 0.76** | 1.18, 1.33, 1.33 | 1.94, 2.53, 2.25 | 0.39, 0.45, 0.46 |
| that time ÷ ZooKeeper's | 0.77, 0.72, 0.57 | | | |
| the nodes' CPU for a promote, µs | 205, 196, 165 | | | |
| a client's CPU for a promote, µs | 164, 158, 157 | | | |
| datagrams for a promote | 14.9, 14.5, 14.7 | | | |
| seconds that all cores together waited for the host in the turn | 142, 56, 39 | 0, 0, 1 | 0, 1, 0 | 0, 0, 0 |
| **`waves`: the promotes' p99** | **312, 293, 244** | | 734, 913, 899 | |
| that p99 ÷ etcd's | 0.42, 0.32, 0.27 | | | |
| their p50 | 64, 54, 34 | | 280, 307, 240 | |
| their longest wait | 395, 353, 348 | | 745, 928, 913 | |

**`at-once` misses its target**, half of the best peer's time, in all three runs.
Tidepool's three `waves` came after all the other turns, so they did not alternate with etcd's. The cores waited about 50 s for the host in each.

The command is the one above, with `--cases at-once`. For etcd it has `--systems etcd-pinned --etcd "$(bench/get-etcd /tmp/etcd)" --cases waves,at-once`.

## On 498 machines

This is one run of 066906a2 on half of the fleet that Tidepool is designed for: 1,400 nodes and 1,000,000 volumes. The verifier found no wrong answer in 1,063,132 operations. **Every target below is missed.**

| case | result | target |
| --- | --- | --- |
| A rack dies (`waves`, played twice) | All 30,000 promotes were granted each time. Their p99 was 144 and 145, beside a ping's 47 and 52 | 40, or 1.5 times a ping's |
| The rack returns | Its longest check took 3.3 and 2.0 s | 1 s |
| One-sided and partial cuts | 43 of 18,782 writes that could reach a majority did not commit during their cut | none |
| A zone dies | 312 of 204,044 promotes were not granted in their 10 s, and 6.5% of the attaches were not. The promotes' p99 was 3.6 s | all granted |
| A zone returns from a power cut, with 3% of its machines dead and 1% wiped | 38% of the writes failed 15 s after the nodes were started, and 9% after 65 s. After 100 s, 1% of the volumes written could not be read back | none fails after 15 s |
| That zone's cells | After 30 s, 24 of 123 sampled cells with no dead member were whole. When the run ended, after 5 minutes, `status` counted 947 cells without a quorum and 110,666 short of a member | whole in 30 s |
| Every machine runs a command at once | No `read` failed on the healthy fleet. While the zone was healing, 93 of 498 `servers` did not succeed | none fails |

The machines were small: three nodes shared one or two cores with the senders and the network's tunnels, and the cores differed in speed by up to a factor of 2.
The busiest were full while the zone healed. `tidepool rollout` planned its 249 steps in 22 s, but was not run. The [journal](full-fleet.md) has the details.

## What these figures leave out

The commit a8bfdef3 lacks the [waits that adapt to slow cores](starved-cores.md), which 0.7.0 has. etcd was not run without cores of its own.

The fleet of 2,800 nodes was last measured with 0.5.0. The journal has [those runs](benchmark-history.md#050-on-the-fleet),
that release's [other cases on one machine](benchmark-history.md#050-on-one-machine), and [the cases of a dead zone and a drain](full-size-cases.md).
