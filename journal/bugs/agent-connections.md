# The agent closed promotes' connections far below its limits

**Found by** a model that tested the API.

**How it showed.** Over HTTP/1.1, 480 watches evicted the idle connection that a server kept for promotes. With 300 waiting reads as well, each new connection was closed unheard, so the server could not fail over.

**Cause.** The agent sized its room by the cost of a connection with TLS, which it never has, and gave half to strangers, which it never has either. That left 347 places for the 4,064 requests that it promises. The promotes' own quota applies only once a request has been read.

**Fix.** A Unix socket has one pool, sized by the cost of a plain connection: about 4,600 in the agent's heap. On every server, a node's too, requests other than promotes may take up two thirds of the connections. Beyond that they get 429, so a small heap or few descriptors cannot shut a promote out either.

**Cost.** With a small heap, HTTP/1.1 callers get 429 somewhat before they used to be closed.

**Test.** `IntakeTest.otherWorkLeavesConnectionsForPromotes`.
