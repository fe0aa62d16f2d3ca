# TLS handshakes share the gateway's one thread

**Found by** a model that read the code of [a crowded gateway](../crowded-gateway.md#what-is-left). It is open, and was never measured.

**How it would show.** A steady stream of new TLS connections, which need no token, slows every HTTP and gRPC call at that node. Its votes, and Java clients, use another thread.

**Cause.** Connections are limited by their number, and not by the CPU that their handshakes take.

**Test.** None. The fault is a delay in real time, which depends on the machine, and the simulated network has no TLS.
