# A server of a retired key keeps that key's hosts

**Found by** a tester, which was a model, with `testing/faults/pairs/retired-server-keeps-retired-hosts.sh`.

**How it showed.** After `keys retire --force`, a host of the old key wrote for all 50 s of the test, and opened a new connection. The servers' credentials were of that key too.

**Cause.** The gate took the answer `key_unknown` for silence, in which the last word stands. Nothing vouched for that answer, so closing the gates on it would have let a forged datagram stop a healthy pair.

**Fix.** `keys retire` keeps the old keys in the cluster file, as `retired-key.N`. They open no packet and pass no token. A node that rejects a request under one puts an HMAC of that request's session key where the rejection had zeros.
A server that has such a proof, and has read no `writers` for 22 s, closes its gates, as [for an expiry](expired-server-hears-no-revocation.md). The next answered read opens them, so one node with a stray file stops nothing.

| other way | why not |
| --- | --- |
| Nodes remember the key that left their ring | They forget it at a restart, which is likely after a leak |
| Seal the rejection | All rejections have one nonce, which GCM does not survive |
| Keep only a hash's preimage, not the key | Credentials that are already issued lack the hash |

**Cost.** The cluster file has a new field, which 0.7.0 ignores, and drops if it rewrites the file. Whoever reads the file also has the retired keys, and so could open old recorded traffic.
A volume is not served while both of its servers' keys are retired. Whoever has the leaked key can forge the proof, but can also pose as the nodes to such a server.

**Tests.** `TransportTest.onlyANodeThatHadTheKeyProvesItRetired`, `GatesTest.serverWhoseKeyIsRetiredServesNobodyUntilItHasAnother`, and the script.
