# What a node's machine can do to it

Three faults had one shape: the node trusted its host. A stalled log collector stopped every loop at once, since all nodes log the same
news. A missing disk looked like an empty one. And a node that the cluster would not take ran on and said nothing.

## What could block a loop

| call | on | now |
| --- | --- | --- |
| Logback's write to standard error | the node's loop, the gateway | a queue of 1,024 lines that drops |
| the program's `System.Logger` | a client's loop, after a failed callback or a bug | a queue of 256 lines that drops |
| the JVM's own messages | its main thread at the start; a safepoint, for a thread dump | a pipe of their own |
| `open` and `write` of a segment | the node's loop | other threads |
| the status page's files, read from the jar for each request | the gateway | read at the start |
| a host such as `10.0.0.1.`, taken for a number and resolved at once | any loop | the resolver's threads |
| loading a class | any loop | left. The JVM's own code is paged in from the same disk, so preloading would not close the gap |

With nine nodes, full pipes and one node killed, the other eight now grant 3 of 3 failovers. The guard is a list of the classes that may
make such calls. It cannot tell which thread runs them, but a new caller must be looked at: it caught one within minutes.

The JVM prints a line about its compiler directives before `main`, so a node could not even start on a full pipe.
`-XX:-DisplayVMOutput` would end that, but it silences all that the JVM has to say, such as why it ran out of memory. So the launcher
puts a `cat` behind standard output, which costs a small process and loses nothing.

## The log's own write

We had measured that `write()` does not wait behind a sync, and left it on the loop. It does wait for a frozen file system. One could
argue that such a node is as good as dead, and is repaired around. But its gateway needs no disk, and its callers went unanswered.
`experiments/host/hung-disk` freezes one disk of seven and sends five promotes to that node:

| | answered within 5 s | `status` says |
| --- | --- | --- |
| write on the loop | 0 of 5 | down |
| write on other threads | 5 of 5, in 30 to 64 ms (cold code, busy machine) | disk fault |

The plain way is to write on one thread, tell the loop, and then sync. We did not build it, as every vote would wait for the loop once more, just
when a storm makes its turns long. Instead the sync thread does the queued writes itself. Only a light promise, which needs no
sync, pays for a hand-over, to a thread that can pass a sync under way. Since two threads now report in any order, a failed write fails
everything after it until the log is mended.

A small program (`experiments/host/WriteWait.java` at 7d49e2c) timed 3,000 single puts. These are the ranges of four runs, old and new side by side, on 32 cores at a
load average near 75. Times are in ms.

| wait until | before, p50 | after, p50 | before, p99 | after, p99 |
| --- | --- | --- | --- | --- |
| durable | 0.58 to 2.87 | 0.62 to 2.99 | 4.9 to 26 | 6.6 to 30 |
| written | 0.03 to 0.04 | 0.11 to 0.18 | 0.19 to 0.34 | 3.5 to 5.8 |

The write thread was [later removed](node-path.md). So a takeover costs about what it did. A light promise costs 0.1 ms more, and on a machine with no idle core its tail is the wait for
one. We have not measured a rack's death with it. If that shows, keep unsynced promises in shared memory beside the mark, which outlives the process
just as the page cache does.

## A missing disk under systemd

`StateDirectory=` makes the folder and binds it onto itself, so the guard saw a mount there, and took the missing one above for hidden.
It now reads `mountinfo`, and ignores a mount that shows what its parent would show anyway. Comparing devices alone would be wrong for
bind mounts and subvolumes of one file system. The guard also used to look only at empty folders. But an operator who moves data to a new
disk often leaves the old copy under the mount point, and a start on that voids the real one just the same.

Each void set has a folder beside `set-aside`, not inside it, because 0.3.0 fails on a folder in there, and a node must be able to go back.

## Exit, or keep trying

A node exits only for what will not pass by itself. It uses status 2, which installed units already do not restart. It waits 5 s first:
a stale roster can show a conflict that is gone, and a removed node may be one of the four that hold the news. A missing roster, a name
without an address and a missing mount can all pass, so those are logged and tried again. For a name on loopback we chose to work and not to exit,
as it is Debian's default and the topology is right.
