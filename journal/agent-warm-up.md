# The agent's warm-up

## The problem

Each start of an agent cost its storage server over half a minute of CPU. It rehearsed 640 volumes' failovers against stubs, and then 2,000 rounds of HTTP and gRPC
calls against a second server, so that the optimizing compiler (C2) would compile all of it. [The first design](agent.md) had chosen that by the median of many calls.
But an agent is asked for a few dozen promotes in months, so what counts is the first ones.

## Method

Seven nodes of 0.4.0, an agent and a Python caller shared 3 cores of a 32-core machine at a load of 20 to 60. The agent started on saved locations, and was left until its
CPU time stood still. The caller then asked `/healthz`, and sent 21 promotes on that connection, 20 ms apart. So the first promote was the first real call, as after a restart.
The variants took turns. The figures are medians over the starts, and CPU time includes the start itself. The machine's speed varied twofold, so compare only within a group.

| group, and starts of each | variant | CPU, s | MiB | first promote, ms | the next 20, ms |
| --- | --- | --- | --- | --- | --- |
| A, 2 | 0.4.0 | 34.3 | 165 | 7.8 | 5.9 |
| | quick compiler (C1) only, no warm-up | 2.5 | 91 | 46.5 | 9.4 |
| | C1; 16, 64 and 256 volumes rehearsed | 2.9, 3.3, 3.7 | 98 | 16.8, 18.3, 18.4 | 7.8, 9.0, 8.8 |
| | C2; 64 volumes | 6.2 | 122 | 25.7 | 10.6 |
| B, 6 | C1; 64 volumes | 2.9 | 98 | 14.4 | 6.5 |
| | and one real read | 2.8 | 98 | 7.4 | 6.9 |
| C, 6 | C1; 64 volumes and one real read | 2.8 | 104 | 6.7 | 6.1 |
| | and 100 more reads | 3.3 | 104 | 5.1 | 4.2 |
| | and 300 calls of `/healthz` | 3.1 | 104 | 7.4 | 4.5 |
| | and 100 of those, compiling after a quarter of the calls | 3.5 | 106 | 8.6 | 5.1 |
| D, 5 | 0.4.0 | 29.2 | 161 | 7.7 | 4.8 |
| | `--no-rehearsal` | 2.8 | 95 | 52.7 | 8.3 |
| | **C1; 64 volumes, one read and 300 of `/healthz`** | 4.3 | 106 | 7.3 | 5.1 |

## What was chosen

The last row. It is level with 0.4.0 on the first promote and 0.3 ms behind on the next, for a seventh of the CPU. The API's own rehearsal and its hand-written gRPC caller are gone.

The guess was that the first promote pays for slow code. It pays for loading classes: one read halved it, and rehearsing 16 times as many volumes did nothing.
The later promotes paid for Netty in the interpreter, which any request warms.

A hundred real reads were about 2 ms better on the first promote. They were not chosen, because each is seven requests to nodes, and a zone's agents all start just when its nodes
are renewing their seats.

## Not measured

This warm-up made no gRPC call, until it came to [rehearse `promote-all`](interfaces.md). A server that calls its agent all the time
now never gets C2's code, which [the first design](agent.md#what-it-adds-to-a-call) found to be worth 1.5 ms a call. `TIDEPOOL_JAVA_OPTS=-XX:TieredStopAtLevel=4` brings it back.

## Memory and the start, once the proposer had gone

The aim was 60 MiB and a grant within 0.3 s of the start. **Both are missed.** The proposer was never the cost: of the 4,700 classes that an agent loads, about 700 are ours. The rest are the JDK's, Netty's, Jackson's, protobuf's and picocli's.

Each row is one start on Java 17, with no node in reach, measured after the warm-up. The machine's load was about 60, so only CPU time is given for the start.

| variant | resident, MiB | of that private | CPU until the socket answers, s |
| --- | ---: | ---: | ---: |
| The nodes' archive of classes, which Debian's Java maps at a random address | 120 | 93 | 0.8 |
| The same at its own address, so that its pages stay the file's | 109 | 53 | 0.9 |
| **An archive of only the agent's classes** | 93 | 51 | 0.8 |
| and a young generation of 2 MiB, not 8 | 86 | 44 | 0.9 |

The last row was not taken, as bursts were not measured with it. Nodes no longer move their archive either.
Half of the start is picocli, Jackson, protobuf's descriptors and Netty, at about 0.1 s each. Only a native image or an agent without them would meet the aims.

## A second try

`experiments/agent-start/start.py` starts an agent on saved locations, promotes at once, and reads its memory after a burst. Seven nodes shared its four cores, on a busy machine. Figures are medians of two or three starts.

| with 1,000 volumes | first grant, s | resident, MiB | of that private |
| --- | ---: | ---: | ---: |
| Before | 0.61 | 100 | 58 |
| Only a young generation of 2 MiB | 0.68 | 94 | 52 |
| Only the compiler's usual inlining and thresholds | 0.56 | 93 | 51 |
| Only one arena for `malloc`; only no checks of bytecode | 0.61; 0.59 | 100 | 58 |
| 4 MiB, those flags, no mapper of Jackson's, and libraries that start on other threads | 0.41 | 82 | 44 |
| **and no rehearsal of HTTP/2 before it serves** | 0.34 to 0.38 | 83 | 44 |

The mapper was 650 classes, and 0.1 s. It and the threads were not timed apart. With 100 volumes and five starts in turns, the first and last rows were 0.58 and 0.35 s, and 99 and 82 MiB. The first burst of 100 promotes took 26 and 22 ms.
With 10,000 volumes the first and last rows were 0.63 and 0.41 s, and 106 and 92 MiB.

**Both aims are still missed,** unless only private memory counts. The archive of classes takes 35 MiB and the JVM's own library 13, before the heap's 14 and 5 of compiled code.
Of the time, the launcher and the JVM take 0.08 s, picocli 0.12, the client 0.06, the socket 0.04 and the first request 0.04. What is left to cut is picocli, Netty and protobuf themselves, which would take a second parser and a second HTTP server.
