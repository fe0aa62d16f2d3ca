# A server knows whether it could fail over

## The problem

The agent's `/readyz` said only that a node had once answered. It stayed 200 with a revoked or expired credential, a retired key, a cut, or no socket.
Failovers are rare, so the first sign of any of those was a failover that did not happen.

## What the probe asks

| option | why not, or why |
| --- | --- |
| The last refusal that the client heard | An idle client asks every 15 to 45 s, and nothing says when a refusal has ended. It misses cuts |
| A heartbeat to one cell every 10 s | 10 requests a second at each of 2,800 nodes, for ever, whether or not anybody looks |
| A ping to every member of every held volume | Hundreds of nodes for each probe, and it misses a cell whose members are up but make no quorum |
| **A real read of a held volume, when somebody asks** | Chosen. It fails for what would fail a promote, and gives the same reason. With a scrape a minute, each node gets under 2 requests a second |

The figures are arithmetic, for 40,000 agents. The read goes through a driver of its own, so a promote never waits behind it. A node's "busy" counts as ready, since
promotes go first. The probe samples one or two cells, so it speaks of the server and not of each volume. It does not see a bar.

Prometheus cannot scrape a Unix socket, and a dead agent reports nothing. So there is an optional TCP port with only the probes and metrics. Having nodes
count the silent agents would need no port, but an idle agent speaks to one random node, so only a survey of all nodes can tell. `credential list` is that survey.

## Watches

A call was answered "no news" if it had ever heard a record. A lone caller began a new read with each call, and so learned of a cut. Callers that overlapped kept one
old watch alive, and were told "ok" for ever. Now the shared watch knows whether it hears: it reads as soon as four members have left a renewal unanswered for 3 s,
and a read that fails ends every waiting call. That adds no message while all is well.

An HTTP/1.1 connection is not read while its request is under way, so that answers leave in order. A close therefore went unseen, and a restarted server found its 480
watches taken by its former self. A watch now asks for one read past the flow control. Other calls do not, since a caller may shut its sending half and still wait for a grant.

## Two false alarms with one source

A 5 s cut made a good credential look refused. After two failures a client probes the path, and the probe asked at a heartbeat's priority, which nodes forbid
to credentials. Each probe was thus counted as a refusal, and paged.

The same probe took heavy loss for a small MTU. It repeated each echo until one came back, which hid the loss, and a large echo needs four datagrams to survive where a
small one needs two. It now sends 24 of each, once, and blames the size only if 20 small ones return and no large one does. By the binomial tails, no rate of
independent loss does that in more than about one probe of a million. A path that is both narrow and lossy is missed.
