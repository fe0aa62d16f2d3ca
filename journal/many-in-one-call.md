# Reads, checks and attaches get the call that promotes have

## The problem

A model that tried 0.8.0 from Python needed 33 ms for 100 checks through the agent, and 93 ms for 100 attaches. etcd took 4 and 8 ms. Only promotes had a call for many.

## Options

A node gives one server 512 promotes at once, but only 64 other requests, so that those cannot crowd out a failover.

| option | verdict |
| --- | --- |
| Begin all items at once, as for promotes | At a node, all but 64 would be refused |
| Raise the limits for such calls | That is the crowding which the limits prevent |
| **Let items take turns, in half of a server's share** | Chosen. The other half stays free for that server's single calls |

The price is that slow cells hold up other items once they fill all turns. So an item that is not begun within the timeout is refused, which also ends the work of a caller that has gone.

## Measured

Seven nodes, an agent and a Python caller shared four cores of a busy machine. The two ways took turns nine times, and the first two turns were dropped. Single calls used 25 connections and threads. Each figure is the median, and then the worst, in milliseconds.

| through the agent | single calls | one call |
| --- | --- | --- |
| 100 reads | 48; 55 | 11; 19 |
| 100 checks | 34; 41 | 7; 11 |
| 100 attaches | 58; 62 | 27; 32 |
| 1,000 reads | 362; 411 | 44; 62 |
| 1,000 checks | 336; 391 | 44; 106 |
| 1,000 attaches | 534; 621 | 179; 207 |

Some of the gain is Python's own cost for each call. The agent had the cluster file, and proposed for itself. etcd was not run beside it, and nor were gRPC, a node's gateway, or a cluster of more than 1,000 volumes.

## Through leaders

`experiments/bursts/run` ran once at 2d2edc15. Seven nodes, an agent with a server's credential and the Python caller shared four cores, on a machine with a load of 70 to 95 on 32. Each figure is the median and the worst of ten turns.
etcd's are the medians of the earlier trial, also on four busy cores. It was not run again, so the ratios are rough.

| in one call, ms | 100 | 1,000 | etcd, 100 | etcd, 1,000 |
| --- | --- | --- | --- | --- |
| reads | 6; 12 | 118; 203 | | |
| checks | 6; 14 | 61; 85 | 4 | |
| promotes | 15; 20 | 93; 130 | 9 | 55 to 61 |
| attaches | 18; 26 | 171; 229 | 8 | |

**The aim of matching etcd is missed, by 1.5 to 2.2 times.** It was 11 times. A thousand volumes are a thousand rounds among seven processes here, where etcd puts them into a few entries on three.
So on four cores the nodes' own work is the likely bound, and a fleet spreads that. No profile was taken. Reads come first in each turn, which may be why they are slower than the checks that do the same work.

The same run listed 2 keys in 2.8 ms and 280 keys in 2.7 ms. A watch of keys answered 30 ms after the write did, which is the time that members hold back every notice.

## Beside etcd

etcd 3.5 and Tidepool took turns on the same four cores, with three members and seven nodes. etcd got bare gRPC, with one compare-and-set or read for each volume. Each figure is the median and the worst of ten turns.

| in one call, ms | 100 | etcd | 1,000 | etcd |
| --- | --- | --- | --- | --- |
| reads | 7; 15 | 5; 6 | 48; 71 | 22; 30 |
| checks | 8; 14 | | 50; 118 | |
| promotes | 24; 77 | 14; 24 | 93; 170 | 55; 70 |
| attaches | 25; 44 | | 139; 222 | |

**The aim is still missed, by 1.6 to 2.5 times.** The threads' own clocks say why.

| CPU for 1,000, ms | the agent's loop | its gateway | seven nodes |
| --- | --- | --- | --- |
| checks | 25 | 22 | about 90 |
| promotes | 28 | under 28 | about 280 |
| attaches | 47 | under 47 | about 480 |

So four cores are full, mostly with the nodes' work, and an agent that cost nothing would not match etcd here. Where nodes have machines of their own, the agent's loop is the bound: level with etcd for checks, and below it for writes. That was not measured.
