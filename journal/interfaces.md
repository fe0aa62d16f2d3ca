# Many promotes in one call, and the gaps between interfaces

All figures are from real processes, which shared 3 cores of a 32-core machine at a load of about 95.

## The problem

A server that loses its peer promotes all their volumes at once. The manual advised one connection for that, where each promote waits for the one before.

| option | verdict |
| --- | --- |
| Advise 100 connections, or HTTP/2 | Every caller needs a pool or a library, and HTTP/2 from Python was three times as slow |
| Run pipelined HTTP/1.1 requests together | Not built. Answers must leave in order, so a slow cell holds up the rest |
| One call with one answer | Not built, for the same reason |
| **One call that streams its answers** | Chosen |

Each item goes through `VolumeApi.run`, as a single promote does, so rights, keys and limits exist once. A key's id already covers its request, so one header serves all items.
A bad item stops no other, since a mistake about one volume must not keep 99 down. Java throws before it sends any, as its other calls do.
Answers that are ready together leave in one write. Unread ones count against the existing bound. A test showed that this bound ignored one entry larger than all of it, which now closes the connection.

A Python caller promoted 100 volumes that the agent had read, on seven nodes. The ways took turns. Times are in ms, in the order of the calls.

| way | with the earlier warm-up | with `promote-all` rehearsed |
| --- | --- | --- |
| one connection | 570, 439, 454 | 236, 178, 333 |
| HTTP/2 streams | 120, 63, 53 | 60, 43, 45 |
| 100 connections | 23, 22, 23, 20, 20, 20, 27 | 13, 13, 14, 18, 17, 13, 14 |
| **`promote-all`** | 37, 20, 10, 15, 44, 13, 23 | 15, 10, 10, 17, 12, 11, 8 |

The machine was quicker in the second run, so compare within a column. Over the best time of 100 connections, the median call takes 1.0 and 0.85, and the first 1.85 and 1.15. That is one start of each.
The rehearsal plays both encodings in memory, with items that are forbidden, so it reaches no node and shows in no metric.

## An agent that missed a move

A cell follows its copies to their new zone within seconds, but a holder refreshes a location every ten minutes. Former members point the way, unless their zone is dark.
A promote then waited out three silences of 250 ms before it asked the catalog.

| option | verdict |
| --- | --- |
| Ask after the first silence | Not tried. In a storm silence is mostly queues, which look-ups would lengthen |
| Refresh soon after a volume becomes held | Put aside at first, as the cell may move hours later. Added later; see below |
| **Ask at once, beside the promote, if no member is in the caller's zone** | Chosen. Placement gives each copy's zone members, so an ordinary storm sends nothing more |

Of 40 promotes on 14 nodes, the median fell from 810 to 44 ms, and the slowest from 861 to 79. A run that shared its cores with a Maven build had 1,236 and 1,946.
That left callers with no zone, and cells that stay in theirs. But once a cell has followed a copy, it keeps the members near that copy through any later switchover. So only the first move can take all seven.
A new holder now looks the cell up after 32 to 40 s, which allows for the move and the catalog's delay, and then at doubling pauses. That is five small requests for each attach.
With no zone and on a busy machine, the median fell from 830 ms to 60, and the slowest from 1,294 to 112, in one run each.

A promote still needs 800 ms if the old members go dark before that look, or if all seven are drained and stopped between two later ones.

## Each interface

`testing/interop/time -DwarmSeconds=8 -Drounds=100` gave these medians in ms. All JVMs had only the quick compiler, the nodes did not rehearse, and a test shared the cores. So they show an order, and overstate the gaps.

| call, with its bytes or items | Java | agent | HTTP | HTTPS | gRPC | gRPC with TLS |
| --- | --- | --- | --- | --- | --- | --- |
| put 16 | 5.2 | 8.7 | 8.7 | 9.3 | 13.2 | 13.4 |
| get 16 | 0.8 | 2.2 | 2.8 | 3.1 | 5.0 | 5.9 |
| put 8000 | 6.0 | 8.3 | 8.2 | 8.9 | 10.7 | 11.3 |
| get 8000 | 0.8 | 2.5 | 3.1 | 3.7 | 5.2 | 6.1 |
| check | 0.6 | 1.9 | 2.4 | 2.7 | 3.8 | 4.0 |
| promote | 2.5 | 3.8 | 4.3 | 4.8 | 5.8 | 6.0 |
| attach | 2.9 | 4.8 | 4.8 | 5.0 | 5.9 | 6.7 |
| promote-all 7 | 6.0 | 5.9 | 7.2 | 7.9 | 9.6 | 10.4 |
| promote-all 430 | 71.0 | 111.8 | 120.2 | 120.5 | 137.7 | 163.0 |

## A second look

Seven warm nodes with 12,000 volumes shared four cores with a Python caller, and a sync took 0.5 ms. These are medians in ms, of three to nine calls with an operator's token.

| call | agent | HTTP |
| --- | --- | --- |
| read; watch with news | 1.4; 1.0 | 1.4; 1.4 |
| promote; attach; switchover | 3.1; 4.5; 3.6 | 5.3; 5.5; 3.8 |
| put 3 bytes; 7,900 | 4.4; 5.4 | 4.7; 6.4 |
| create; delete | | 12; 8.5 |
| promote-all 3; 37; 950 | 4.6; 5.0; 39 | 5.1; 6.5; 73 |
| a page of a server's volumes | 110 | 116 |

A command for one volume takes 270 to 490 ms, nearly all of it for the JVM's start. `list --server` of 12,000 volumes took 2.4 s.
`promote-all` of 100 through the agent took 15 ms at first and then 6 to 8, against 9 to 12 on 100 connections. So the first call takes 1.7 times the best of those, and later ones 0.8.

A gateway's own thread spends 20 to 35 µs on an item, over JSON or gRPC alike, and the driver three to six times that. Its profile is flat, and nothing that we tried was kept.

| tried | result |
| --- | --- |
| [A token's check reads the row in place, and its key is derived once](../experiments/overload/cheaper-token-checks.patch) | Within the noise of a busy machine, in two turns each |
| An agent's young generation of 24 MiB, and not 8 | Half as many pauses, each nearly twice as long, for 13 MiB more |

## The commands, with 16,384 shards

Seven nodes held 2,300 volumes. A command for one volume takes about 0.6 s with the JVM's start, and `create` 1.3 to 1.8 s.

| command | before | after |
| --- | --- | --- |
| `recover catalog`, all shards lost | about 1,950 shards in 60 s | all in 12.7 s |
| `list --server`, with no volume; with all | 1.0 to 1.8 s; 2.0 to 5.2 s | not changed |
| `backup` | 4.8 to 5.9 s | not changed |

Recovery took one shard at a time. It now takes the same steps, in the same order, for groups that double from 1 to 128. The timed build began at 128.
A backup reads each shard from a quorum, and a search visits each on every member, so in a small cluster both cost by the shard.
Visiting several shards in one turn of the loop was built, and dropped: its one timing was disturbed by other work, and showed no gain.
