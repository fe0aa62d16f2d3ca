# The news of a wipe or a reboot

**A wiped node tells every node itself. A reboot is still gossiped, but to fewer nodes once a burst has lasted a second.**

## The problem

A wipe should cost 4 messages a seat, and gossip was most of its cost. Each node passed each batch on to six others, and then compared its roster with one.
When a zone of 2,800 nodes booted, the roster's requests were 30% of all, and gossip and health took 23% of the rebooted loops.

The settings have 32 buckets, of which each holds about 10 KB at that size, by arithmetic. Every entry unpacked its bucket into a map and packed it again, and every changed bucket was logged five times a second.

## The options

| option | verdict |
| --- | --- |
| Standings go only to partners, outside the roster | It would make a reboot no news. Not built: the name's guard, placement and the counts of cells all read them there |
| Every node tells all others of its own changes | 900 nodes that boot would share no datagram |
| **Only a refilling node does** | Chosen. Its survey asks every node anyway. A node that misses the news pulls after its next heartbeat |
| **Three targets, and not six, in a long burst of the roster** | Chosen. News of deaths keeps six |
| More buckets for settings | A new level of the protocol |
| **An entry is spliced into its bucket, and large saves are up to 4 s apart** | Chosen. Neither was timed |

## What it gains

`bench/simulated-fleet w540 1 100` has 540 nodes of 1,000 seats. Each figure is one run.

| | before | after |
| --- | ---: | ---: |
| A wipe: the roster's news for a seat, in two wipes | 6.2 and 7.1 | 1.1 and 1.3 |
| All its messages for a seat | 10.0 and 11.5 | 2.7 and 3.1 |
| A zone's power cut: the roster's news for a node, in 40 s | 460 | 282 |
| Its pulls of the roster | 47 | 54 |

The earlier figure of 21.7 messages a seat took the idle rate off, which comes in bursts: two wipes in one run gave -0.3 and 27. So these count the requests that a wipe causes, and the replies to those that have one. They leave out kinds with under 0.1 a seat. A large claim is one message, and several datagrams.
