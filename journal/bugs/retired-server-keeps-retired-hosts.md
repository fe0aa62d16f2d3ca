# A server of a retired key keeps that key's hosts

**Found by** a tester, which was a model, with `testing/faults/pairs/retired-server-keeps-retired-hosts.sh`.

**How it showed.** After `keys retire --force`, a host of the old key wrote for all 50 s of the test, and opened a new connection. The servers' credentials were of that key too.

**Cause.** The gate takes the answer `key_unknown` for silence, in which the last word stands.

**Open.** No fix has been tried. That answer cannot be authenticated, so closing the gates on it, as [for an expiry](expired-server-hears-no-revocation.md), would let a forged datagram stop a healthy pair. Nodes could instead keep a retired key only to sign that it is retired.

**Test.** The script.
