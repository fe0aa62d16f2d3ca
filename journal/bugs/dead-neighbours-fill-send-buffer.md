# A dead rack on the same subnet filled an agent's send buffer

**Found by** a model that tested real machines' set-ups.

**How it showed.** With 3 of 9 nodes dead and a stock `wmem_max`, promotes of volumes that had a quorum took seconds or ended as unknown.

**Cause.** Linux holds datagrams for a neighbour that does not answer ARP for about 3 s, and charges them to the socket. Repeats to the dead kept the buffer full, and then it took nothing for the living.

**Fix.** `Silences` asks the kernel how full the buffer is before it sends to a node that has been silent for 100 ms. Past a quarter, each further eighth halves what such a node is sent, down to one message in 1.6 s. One answer ends that.

A larger buffer needs the operator, and only raises the number of dead that it takes. A second socket for silent nodes would give a node a second port, which firewalls do not expect.

**Cost.** A look in a table for each request and reply, and a system call for each message to a silent node. A burst that fills the buffer within the first 100 ms of silence still costs up to 3 s.

**Test.** `SilencesTest`.

**Still open.** The kernel refused no send in two runs. But the slowest promote took 0.4 s in one, and 1.3 s in the other, on a busy machine.
The likely cause is the fix itself: a message that expects no reply also makes a living node count as silent, so its next request can be held back.
`SilencesTest.aLivingNodeThatWasLastSentAMessageWithNoReplyIsNotHeldBack` is the expected failure.
