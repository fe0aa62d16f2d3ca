# A check of the promises for 0.8.0

A model that had written none of the code recorded calls to real processes under faults, and judged the record. Its check was run again on the release's code (d8030dd5), on eight cores of a machine with other work.

```sh
testing/faults/record/all.sh 2027
```

| run | tries | faults | verdict |
| --- | ---: | --- | --- |
| overlapping | 43,982 | 58 | No promise was broken |
| single | 20,413 | 28 | No answer was wrong, but [three cells stayed one member short](bugs/cells-stay-queued-after-faults.md) |
| single, again | 20,545 | 25 | It healed. One refused retry of a server with no copy [showed newer values](bugs/refused-retry-reads-anew.md), which is a known issue |
| single, a third time | 20,041 | 25 | No promise was broken |
| ragged | 23,684 | 18 rounds of cuts | No promise was broken |
| edges, pollers | | | Both passed |

**So the check did not pass whole.** No run lost a write or gave an epoch two primaries. The second and third runs of `single` were made to trace the first, and do not cancel it.

Before the last fixes, twelve runs with 215,502 tries had found no wrong answer, and [two](bugs/split-starves-far-promote.md) [ways](bugs/split-starves-secondarys-write.md) to starve a caller.

The check leaves out wrong clocks, expiry and renewal, key rotation, twin nodes, the API's limits, supervised volumes and the promises about scale.
