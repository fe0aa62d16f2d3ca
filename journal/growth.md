# Growing on one machine

The figures and their method are [below](#the-runs-in-detail), and what follows from them is in [the manual](../docs/capacity.md#sizing). The machine was overloaded throughout.

## What woke an idle node

The aim is under 1% of a core, and 36 nodes took 1.03% each. The suspects were the scrub, the key file's polling, the
JVM's periodic tasks and the gateway. Run time by thread cleared the last three: together they were under 0.1%. The node's
own loop took 0.73%, and sent 38 packets a second where the simulated roster and failure detector send 5.8.

The scrub had a floor of seven rows a second. At 5,800 replicas that ends a pass in 14 minutes, although 6 hours are
allowed, and each visit wakes seven nodes. A period now has 3,600 steps, of at least a second each.

| 36 nodes | packets a second | the loop's turns on a core a second | loop | whole process |
| --- | --- | --- | --- | --- |
| a step each second | 38.4 | 34.4 | 0.73% | 1.03% |
| **a step every 6 s** | 11.3 | 14.8 | 0.28% | 0.49% |

The first run had rehearsed and the second had not, so the compilers' shares (0.22% and 0.12%) do not compare. The price
is that such a node's pass takes 83 minutes. A node with over 25,000 rows scrubs as fast as before, in larger steps.
The key file's polling, at 0.04%, was left alone.

## 300 nodes

Nothing broke, and a node cost what it did among 36. They skipped the rehearsal, which at some 5 s of CPU each would have
added 25 core-minutes to the start.

On all 32 cores they started in 47 s, and sent 11.8 packets a second each. 0.3.0 was measured on 4 cores, where 36 nodes sent 17 and not 11.3.
That looked like a cost of the new version. Counted in steps, the excess was all in the first 10 s after creation, and 0.2.0 had it too (45 a second
against 54). It may be the first audit of the catalog, which 0.1.0 lacked. Four cores are too few to start 300 JVMs, and one of two such runs did not settle.

## 20,000,000 volumes

Creation needed no change, and no node's log told of a death or a repair. Five volumes were promoted over HTTP while about
a third existed: all were granted, and their old primaries refused.

The storm's history was lost. At this size `storm --full` has 600,000 promotes, so only the volumes whose names end in 0
were kept, with 59,797. The run had a watchdog to keep it within its share of the disk, at 39,500 MiB. Creation ended at
39,079 MiB, and I had left too little for the storm's writes. The watchdog ended the replay after at least 77,695 of 94,936
operations had ended, with outcomes unknown. The run was not repeated.

That showed two weaknesses of `replay`:

- It keeps the history in memory until the end, so one that is stopped leaves none.
- It removed the nodes' data before it wrote the history, and removing 38 GiB took over two minutes. It now writes first.

## A million stale clients

With 2,000,000 volumes on 36 nodes, `stale-discovery` had 65% of 1,045,224 reads answered, and none wrongly.
The reads came at 50,000 a second, during a drain and a repair, and 363,098 failed. Every promote was granted, the slowest
after 8.5 s. One run cannot say how much of that was the busy machine, the load generator or Tidepool. What was done about
it is in [overload.md](overload.md), and the run on many machines in [scale.md](scale.md).

## The runs in detail

All runs had Java 17, on a 32-core VM with 125 GiB and one disk.

### More nodes

One run of each size at `b4fa15b` (0.3.0), **confined to 4 cores** while other work had the rest. The times say more about those cores than about Tidepool.

| nodes | 36 | 300 |
| --- | --- | --- |
| storage servers, volumes | 600, 25,714 | 4,000, 214,285 |
| replicas on a node, with catalog shards | 5,796 | 5,096 |
| idle CPU, of one core: mean, busiest node | 0.32%, 0.37% | 0.27%, 0.37% |
| packets sent a second, in the first minute: mean, busiest node | 17, 22 | 22, 129 |
| resident memory; with shared pages divided | 142 MiB; 120 MiB | 146 MiB; 124 MiB |
| `up`: all JVMs started and the cluster founded | 19 s | 344 s |
| a roster change, from the first node to the last (4 changes) | 0.10 to 0.11 s | 0.21 to 0.43 s |

```sh
taskset -c 0-3 experiments/growth/idle.py /var/tmp 300 4000 --no-rehearsal     # needs about 37 GiB
```

Every node serves HTTP. CPU is the kernel's run time of all threads over 30 s, from 30 s after the last creation.
Packets are counted over that whole minute. The change is `repair stop` or `start`, and each node's metrics are polled
for it every 50 ms, so the spread includes the polling.

A second run of each counted packets in steps of 10 s. Among 36, a node sent 54 a second in the first step and then 10 to 13, as
with 0.2.0. **The 300 did not come to rest** in 90 s: they sent 36 to 114 a second each, and a roster change took 0.3 to 2.9 s. The cause
was not found; their start had starved the cores for 6 minutes.

| idle work, at 300 nodes | of one core |
| --- | --- |
| the node's loop: failure detection, gossip, the scrub and the catalog's audit | 0.20% |
| the JVM's compilers, in so young a process | 0.03% |
| rereading the cluster file for new keys, every 2 s | 0.02% |
| all other threads, with the HTTP and gRPC gateway | 0.02% |

### More volumes

This is one run of 0.1.0 or shortly before, under `nice` on a machine **overloaded with other work** (load average 90 to 410). The stored format is
still the same, but the audit of the catalog is newer, and has not run at this size.

36 nodes held 20,000,000 volumes, which is 140,000,000 replicas. No node was given up for dead meanwhile.

| measure | all nodes | each node |
| --- | --- | --- |
| creation | 964 s; 8,000 to 44,000 a second as other load came and went | |
| heap, with the catalog and some garbage | 34.8 GiB, or 267 bytes a replica | 963 to 1,019 MiB |
| resident memory | 38.9 GiB | at most 1,150 MiB |
| disk | 38.2 GiB, or 293 bytes a replica | |
| collector pauses | median 17 ms, p99 85 ms, longest 267 ms | |

```sh
./tidepool workload storm w --full --volumes 20000000
TIDEPOOL_JAVA_OPTS="-Xms5g -Xmx9g" TIDEPOOL_NODE_JAVA_OPTS="-Xms1400m -XX:MinHeapFreeRatio=15" \
  ./tidepool replay w --history run.csv
```

The nodes were given their whole heap at the start, so none needed a full collection to grow it. Without `-Xms` this
size is untried. Allow 45 GiB of disk or more, since the logs grow during the storm.

**Failovers at this size are not verified.** The storm, thinned to a tenth, was stopped by a disk limit before its history
was written.
