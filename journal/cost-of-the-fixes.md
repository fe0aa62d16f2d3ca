# What the fixes since 0.7.0 cost a storm of failovers

They cost nothing that three runs can show. `waves` ran at its full size, with 2,000,000 volumes and 36 nodes, on a machine with 32 AMD EPYC cores and Java 17. The two builds took turns.

```sh
bench/run --systems tidepool --cases waves --runs 1 -- --seed 61921
```

| build | the promotes' p99 in each run, in ms | unanswered | verified |
| --- | --- | --- | --- |
| 0.7.0 (b8c11e6f) | 288, 319, 543 | 0 | all |
| bb3cadd7 | 294, 260, 287 | 0 | all |

The lower median is no proven gain. The ranges overlap, and the cores waited longer for their host in the runs of 0.7.0: 92, 112 and 156 s, against 91, 29 and 96 s.

Both clusters were founded on the build that they ran. The [gate](gate.md) and the [evidence of copies](evidence-of-copies.md) have the costs to supervised volumes.
