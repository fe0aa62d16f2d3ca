# Unread HTTP/2 answers filled a node's heap

**Found by** a model that tested the API.

**How it showed.** A caller with no token made gRPC calls, cancelled each, and never read its socket. A node with a heap of 256 MB grew by 290 MB in a million calls, and its API stopped answering.

**Cause.** Memory was counted by request, and a reset ended the request. But the answer's headers are under no flow control. They were already in the socket's queue, where nothing counted them.

**Fix.** `Outflow` sits below the HTTP/2 codec and counts every write until the socket has taken it, whatever frame it is. All connections without a token share 2 MiB, and those with one 16 MiB. A connection that finds no room is closed.

The usual remedy, to stop reading while the socket is not writable, was not taken. It bounds one connection, at 64 KiB and a read's worth of answers. A thousand such connections would still fill an agent's heap through its metrics port.

**A wrong turn.** The first test passed for no reason: Netty took the test's channel for a client's, and closed it at the first call. The control, in which the caller reads and must stay connected, showed that.

**Cost.** One listener for each write on an HTTP/2 connection.

**Test.** `IntakeTest.aCallerThatCancelsAndNeverReadsIsClosed`.
