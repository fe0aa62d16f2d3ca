# A dead rack on the same subnet filled an agent's send buffer

**Found by** a model that tested real machines' set-ups.

**How it showed.** With 3 of 9 nodes dead and a stock `wmem_max`, promotes of volumes that had a quorum took seconds or ended as unknown.

**Cause.** Linux holds datagrams for a neighbour that does not answer ARP for about 3 s, and charges them to the socket. Repeats to the dead kept the buffer full, and then it took nothing for the living.

**Fix.** `Silences` asks the kernel how full the buffer is. Past a quarter, a node is sent at most 8 packets beyond its last answer, and each further eighth halves that.
Further messages are kept for up to 1 s, and sent at the node's next answer. A small echo asks for that answer, so a dead node costs the buffer only echoes, down to one in 1.6 s.

**Fixes that failed.** The first dropped messages to a node that had been silent for 100 ms. That also hit living nodes that paused, or were last sent a message that has no reply, and a promote took 1.3 s on a busy machine. It also let a burst fill the buffer in those 100 ms.

A larger buffer needs the operator, and only raises the number of dead that it takes. A second socket for silent nodes would give a node a second port, which firewalls do not expect.

**Cost.** A look in a table for each request and reply, and a system call for every eighth request. While the buffer is short of room, each request costs that call, and may wait for one round trip. Up to 5 MB of messages are kept.
By arithmetic, the echoes to about a hundred dead neighbours can still fill a stock buffer.

**Test.** `SilencesTest`, which allows that one round trip. On real processes with busy cores, the slowest promote of three runs took 83 ms, and the kernel refused no send. After a burst of 100 puts it took 0.17 s, and 1.2 s with the first fix.
