# The agent: the client's path for any language

With the nodes unable to reach each other, the Java client won 200 of 200 promotes and HTTPS none, because a gateway is one
more party that must reach a majority. Storage servers are seldom written in Java.

## What it is made of

| option | why not |
| --- | --- |
| A client in C, or one for each language | A second proposer to keep right. Not built |
| A second, leaner API in the agent | Two APIs would drift. List, switchover and watch reached the agent with one new method |
| **The gateway's routes on the client's driver** | Chosen. `Backend` is all that the API needs of either |
| Loopback TCP with a token | Any user can take a stopped agent's port and grant what it likes, and tokens expire |
| **A Unix socket** | Chosen. Its mode says who may ask, and its folder who may answer |

A new socket has the umask's mode, so it is bound in a private folder, given its mode, and then renamed into place. That also
replaces a dead agent's socket in one step. The lock file was first readable by all, and any reader could have kept the agent from starting.

There is no `hold` call. A record that names the server says all that such a call would, and a server cannot forget to make it.
The agent lists its server's volumes only when it has none saved, since a listing makes every node search its rows.
A node polls the time every 10 s. At that rate 40,000 agents would cost each node 10 requests a second, so they poll every 5 minutes.

In the kernel suite the agents answered all 2,581 calls of servers that reached a majority under the seven cuts, and none of the other 639 until the cut ended.

## What it adds to a call

This was 0.4.0's warm-up. [A shorter one](agent-warm-up.md) has replaced it.

The guess was 0.2 ms for two more thread hops and some JSON. The first run added 2.2 ms. All figures are the added median
of a promote in ms, one run each, on a machine at a load of 25 to 60. The Java client's own median moved between 1.9 and 6.2 ms
from run to run, so only large steps mean much.

| warm-up and compiler | after a 5 ms pause | back to back | CPU to warm up | MiB |
| --- | --- | --- | --- | --- |
| the client's rehearsal only, a node's flags | 2.2 | | 14 s | 159 |
| API rehearsed 400 times, C1 only | 2.5, 2.3 | 2.1 | 6 to 10 s | 106 |
| 400 times, a node's flags | 2.1 | 1.2 | over 17 s | 174 |
| 2,000 times, a node's flags | 1.5 | 0.85 | over 20 s | 167 |
| 2,000 times, C2 for all code | 1.3 | 0.49 | 29 s, and 16 s more during the calls | 162 |
| **the same with no speculation and no leak detector** | 0.85 | 0.53 | 36 s, and 10 s more | 163 |

The last two rows also leave the caller's own JSON encoding out of the time, and spare a regular expression and some
reflective calls, so their gain is not the compiler's alone. A node's flags keep C2 from the driver and the JDK's collections.

What remains is mostly cold caches. One `whoami` cost the gateway's thread 0.10 ms back to back, and 0.75 ms after a 5 ms pause.
A profile of a `get` was flat: 27% kernel, 17% writing JSON, 8% reading it, and the rest Netty. A later run of the chosen row added 1.01 and 0.34 ms,
so the aim of 0.5 ms is missed after a pause on this machine.
Not tried: serving the socket on the client's own loop, which would save two wake-ups and put large bodies' parsing in a promote's way.

## A member needs no catalog

The obvious way is to look the name up among the node's own rows. It gives wrong answers: a creator installs its cell before it
claims the name, so the loser of a race leaves a whole, voting cell under the same name until repair drops it. Its members cannot tell.

| evidence that the catalog named a cell | why not |
| --- | --- |
| A client has written to it | A volume's first write is often its first failover |
| The creator tells the members | A new message and stored form, and nothing for existing volumes |
| **Each member asks the catalog once, in the background** | Chosen. No protocol change, and 16 to 24 bytes a cell |

With 16 real nodes and the uplink of a 4-node rack cut, a gateway in that rack granted 182 of 200 promotes under 0.3.0, and 200 with
the index. An agent that was killed, and started behind that cut, granted 200 too. The look-ups cost something: 100,000 volumes on
9 nodes were created in 3.8 s twice, against 3.0 and 3.5 s with no gateways at all.

The index was in memory only, until [a restart behind a cut](bugs/restarted-node-forgets-its-cells.md) was mended. Only nodes with a gateway keep one.
