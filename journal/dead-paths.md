# A caller's port and dead paths

## The problem

Switches spread flows over equal paths by a hash of their addresses and ports. A caller of 0.8.0 had one UDP port for its whole life, so every repeat to a node took the same path.
A model's script dropped a quarter of the paths in each direction, so that an agent's port reached three of seven nodes. Its promote was never granted, while new processes on the same server were served.

## The options

| option | why, or why not |
| --- | --- |
| Replace the caller's one socket after a silence | One dead node would move all flows every second, and so break good ones. Watches' notices would go to a closed port. And no port may reach all nodes |
| A few fixed ports, used in turn | Every turn of every client's loop reads them all. A share of all repeats takes the dead path for good, and few ports may all be dead |
| **A port for each silent node, found by echoes** | Good flows never move. A caller whose nodes answer has one socket, as before |

Only the third was built. A node that has answered nothing for 400 ms gets an echo from the port in use, and one from a trial port. All silent nodes share one trial port, which is replaced every 750 ms.
The node is then asked from whichever port it answered. An answer to the first port always wins, so a node that was merely paused costs no socket afterwards. A caller keeps at most eight more ports.

With the same script the promote was granted after 0.8 s, in one run. `PortChoiceTest` has the case on real sockets.

## What is left

Nodes keep their one port, since firewalls between them name it. A dead path between two nodes is a partial cut, which the cells and the failure detector already work around.
A path that drops only some packets is answered now and then, so it stays in use.
