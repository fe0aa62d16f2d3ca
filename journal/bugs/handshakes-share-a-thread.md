# TLS handshakes shared the gateway's one thread

**Found by** a model that read the code of [a crowded gateway](../crowded-gateway.md#what-is-left).

**How it showed.** A steady stream of new TLS connections, which need no token, slowed every HTTP and gRPC call at that node. Beside eight callers that kept reconnecting, the median read took 48 ms instead of 3. It now takes 2.

**Cause.** Connections are limited by their number, and not by the CPU that their handshakes take.

**Fix.** The key exchange and the signature run on a thread of their own. A connection that has closed meanwhile costs neither. One that sends over 32 KiB before its handshake ends is closed, as those bytes would wait in memory.
So is one that asks for a second handshake, which only TLS 1.2 allows.

**Cost.** One thread, from the first handshake on. New connections still wait for each other, so callers should keep theirs open.

**Test.** `HandshakeTest`, which stops one handshake halfway and makes a call meanwhile.
