# Bands bound a node's partners

## The problem

With rendezvous hashing, each of 2,800 nodes shared cells with 2,760 others, about 11 with each. A rebooted node must ask every partner, and no batch of swaps or questions was full. A slow machine was asked by the whole cluster at once.

## Options

A model counted these with prototypes, for 2,000,000 volumes on 2,800 nodes in racks of 27 to 57, three to a machine. A pair is the median and the most. Deaths were drawn 1,000 times.

| | hashing | crews of 150 cells with equal members, hashed | crews, planned | **bands** |
| --- | --- | --- | --- | --- |
| Partners | 2,760 / 2,779 | 181 / 315 | 181 / 197 | 321 / 446 |
| Seats on the fullest node | 5,312 | 8,364 | 5,222 | 5,369 |
| Promotes on the hottest node when a rack dies | 266 / 364 | 1,058 / 1,712 | 308 / 451 | 272 / 358 |
| 10 machines die: the chance that a cell loses four | 30% | 0.3% | 0.3% | 10% |
| 30 die: such cells, mean and p99 | 53, 111 | 55, 375 | 52, 429 | 53, 301 |

Hashed crews are uneven, and planned ones need a stored table and a planner. Bands only break ties, so they bend no rule of placement. One node to a machine bounds the partners too, and needs no code.

## Where the arcs are kept

The prototype ordered each rack's nodes by machine and name, and knew late nodes by their names. Then one relabelled machine would shift every arc of two racks, and dealing anew moves 17 seats for each that a new node gets.
So the roster holds each ring as a setting: the ids of its nodes, in order. Only the founding and `tidepool bands` write them. A node of 0.8.0 would move each cell back, so neither does below level 7.

A cell moves into its band in one swap, which may replace all seven members. Its former members redirect callers until the catalog has the move, as after an attach in another rack.

## Figures

`PlacementScoreTest`'s eight scores are within 0.01 points of those without bands. In racks of 10 to 75 nodes, the fullest node has 1.08 times its rack's mean, against 1.05. `BandsTest` holds the partners to 450.

A model ran the simulated fleet of [the index's page](row-index.md#figures) once more, on a build with bands. It also had the kept counts, and that day's other changes to the default path.

| 540 nodes | the index alone | with bands |
| --- | ---: | ---: |
| Partners | 531 | 58 |
| A death: messages for a seat | 51 | 33 |
| A wipe: messages for a seat | 76 | 46 |
| A zone's return: 99% of the cells with no dead member are whole after, s | 50 | 30 |
| writes over 1 s, of 4,500 | 496 | 324 |
| messages for each node in 90 s | 5,172 | 2,828 |

That cluster has 12 racks. The full fleet has 66, and so more partners in bands: about five for each rack.
On 25 real nodes, with 16 in one rack, a new cluster made no swap. `bands drop` and then `bands deal` each moved 4,044 of 4,064 cells within 35 s, after which `status` was healthy. No fault was played on real processes in bands.
