# What status says, and what it advises

## The problem

On 0.3.0, status said "176 of 264 nodes are up" with 262 running, counted 2,000,004 of 2,000,000 volumes, and called two
re-created volumes lost. The terminal and the page each had their own wording and their own idea of "repair is under way".
Witnesses then added five findings about a disk, and the old advice for all of them was `vouch`, which is unsafe for two.

## One list of advice

`Advisor` turns a report into titles, texts and commands. The terminal and the page only print them. The headline and repair's
state are in the report too, so the page no longer judges anything. The exit code did not change: scripts wait for 0 while
repair is stopped, so that is advice and not ill health.

## When not to advise a vouch

Six of seven nodes restarted with no mark confirmed each other about 1.2 s after they listened. But a node concludes "suspect" after
0.8 s, so that it can vote at all, and a survey in between advised a vouch.

| option | why not, or why |
| --- | --- |
| Withhold the advice only while the finding is "asking" | That is the first 0.8 s, and misses the case |
| Send the awaited witnesses in the survey, and look whether they answer it | Up to 170 kB more at 3,000 nodes, and a machine that is still in its firmware answers nothing |
| The node reports "asking" while the witnesses that it awaits could still confirm it | Chosen. One that has answered counts until it is taken for dead, and a silent one for a minute after the start |

The minute delays only the advice. `vouch` itself works at once.

## Recovering from copies

A cluster restored from files had 7 seats in every cell, so `recover` left it alone, and the only way on was `vouch --moved`, which continues
the old epochs. Leaving withheld seats out of the nodes' answers would have been one line, but the catalog's audit reads the same answers,
and would have counted each cell twice. So the command asks for the nodes' vitals, and drops those seats itself. It refuses while
any node is still asking: a folder that is confirmed between the search and the seal could commit a write that the new cell lacks.

| on real processes, 200 volumes | result |
| --- | --- |
| 7 nodes restored from files, after a promote | no promote was granted. The three commands took 29 and 32 s, and the deposed primary was then refused |
| 7 of 14 nodes, one zone, back on segments 4 s old | all 7 found old; 238 of 264 cells lost. Every volume was recovered with its keys, and the plan had the later promote from the one true member |

Old disks needed no change: their rows were kept, and a remnant with no seat was already used. Most of the time goes to reads that must time out.

## Two volumes too many, and lost

The first drill ended with "202 volumes, 2 lost" for over 40 s. The wrong guess was leftover rows. The likely cause was the catalog's audit: it ran between a
cell's seal and its replacement, took no notice of a write to the shard that came during its search, and kept its finding for a minute. An audit
that a write has overtaken is now repeated, and a survey never reports a loss from memory. The drill has not shown it since.

Leftover rows can do the same, as a test with an unnamed cell shows. So a member asks the catalog before it calls a cell lost, for up to 32
cells, and the number of volumes is the sum of the shards' entries, by the newest member of each.

A cold upgrade under load once waited for minutes on "4 cells short of members". The four had lost a race for a name, and then a member. Repair
had set them aside, but `status` made its own pass and counted them, until they were dropped after ten minutes. That pass now skips what repair has set aside.

That was half a fix, and a rolling upgrade then waited on one such cell. Each member sets a cell aside by itself, and the one that counts it for `status` is not the one that drives its repair.
A member that has restarted, or missed the creator's word, counted a cell that its driver would not mend. It steps in on a calm node, but each pause for waves sends it back to the end of the line. Counting at the driver would have miscounted beside nodes of 0.4.0.
So a leftover now gets one try at mending in each pass, and no retries. A cell that was set aside by mistake is then mended too. The rolling upgrade then passed with the seed that had hung.

## One rule for a cell's health

Status judged seats by their standings, and the census behind the metrics by incarnations alone. With 4 of 7 nodes running and 3 of them unwitnessed,
nothing was answered while the metrics showed 4 healthy members in every cell. Both now use `CellHealth`. What the census lacked was the other nodes' standings.

| option | why not, or why |
| --- | --- |
| One node exports its survey | Every scrape would make all nodes scan and audit, also in a storm |
| Each node scans at a scrape | It still needs the standings, and loses the census's incremental counts |
| A node puts a doubt into the roster once it has lasted 5 s | Chosen. An ordinary reboot writes nothing |

The census keeps its own choice of the member that counts. Status's choice, the first voting member, left two cells looking short in `MendingTest`, as that member had
missed their swaps. It would also have spoilt the sums beside nodes of 0.3.0.

Repair still decides by incarnations. Renewing a seat of the announced incarnation would give it the same doubt, for ever.

## Naming the cause of silence

| cause | tried or weighed | chosen |
| --- | --- | --- |
| retired key | Ask the node's HTTP port with a token made from the key: it needs the certificate, and nodes may run no API | The unsealed rejection that credentials get, sent to nodes too. A forged one needs the session id, and changes only a message |
| large datagrams | Packets that fit an MTU of 1,280 cure most paths, but not all, nor those to 0.3.0. Padded heartbeats would turn such a path into dead nodes, and start repair | Small and full echoes in turn |

## All nodes at new addresses

The stored roster overwrote the seeds' corrected addresses. Letting the file win would break a node whose file is merely stale. Sending to both would let a
replaced process at the old address hear pings for its name, which is how a twin is told from the real node. So the two take turns, 2 s each, until one answers.
