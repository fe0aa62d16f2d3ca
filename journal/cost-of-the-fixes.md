# What the fixes since 0.7.0 cost a storm of failovers

They nearly triple the promotes' p99, and we keep them. `waves` ran at its full size, with 2,000,000 volumes and 36 nodes, on machines with 32 AMD EPYC cores and Java 17. Each build took turns with 0.7.0 (b8c11e6f).

```sh
bench/run --systems tidepool --cases waves --runs 1 -- --seed 61921
```

| build | the promotes' p99 in each run, in ms | the same for 0.7.0 | the attaches' p99 | the same for 0.7.0 |
| --- | --- | --- | --- | --- |
| bb3cadd7 | 294, 260, 287 | 288, 319, 543 | | |
| b1e34d56 | 825, 814, 860 | 287, 294, 364 | 1,083, 978, 1,156 | 187, 177, 242 |

In all twelve runs every operation was answered, and the history verified. Each cluster was founded on the build that it ran.

Up to bb3cadd7 the fixes cost nothing that three runs can show. The lower median is no proven gain: the ranges overlap, and the cores waited longer for their host in the runs of 0.7.0.

At b1e34d56 the longest promote took 1.0 s, and the longest other operation 3.4 s. The likely cause is [the proofs that members want of a credential](bugs/rogue-holder-grants-twice.md#cost), which doubled the nodes' CPU for a promote in small runs.
[A profile at full size](where-the-time-goes.md) puts a fifth of the nodes' added CPU in the proofs' own code, and finds three quarters more datagrams. No full-size run has had the proofs off.

## On an upgraded cluster

Nodes of 0.7.0 founded each cluster and took the 2,000,000 volumes. They were restarted one by one on the new build, and the upgrade was finished to level 6 before the storm. No load ran during the upgrade, and the callers were of the new build.

```sh
bench/run --systems tidepool --cases waves --runs 1 --upgrade-from ../0.7.0 -- --seed 61921
```

| build | the promotes' p99 in each run, in ms | the same for 0.7.0 | the attaches' p99 | the same for 0.7.0 | seconds to upgrade |
| --- | --- | --- | --- | --- | --- |
| b8e8ee2d | 676, 711, 878 | 253, 256, 279 | 930, 1,301, 971 | 144, 155, 192 | 87, 89, 89 |

In every run all promotes were granted, all 236,176 operations were answered, and the history verified. The longest other operation took 3.8 s, against 0.4 s on 0.7.0.

## Elsewhere

The [gate](gate.md) and the [evidence of copies](evidence-of-copies.md) have the costs to supervised volumes.
