# Growing on one machine

The current figures and their method are in [docs/growth.md](../docs/growth.md). The machine was overloaded throughout.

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
