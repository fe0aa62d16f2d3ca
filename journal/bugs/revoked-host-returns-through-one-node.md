# A revoked host got its volume back through one node that had missed the revocation

**Found by** a tester, which was a model, with `testing/faults/pairs/revoked-host-returns-through-one-node.sh`.

**How it showed.** One node reached the storage servers, but no other node. A host made 96 writes from 26 to 75 s after its revocation.

**Cause.** A server took a party's secrets from one random node, and each answer replaced the last. Every note that failed to open caused another look-up, until one met the stale node. The question whether a recruit is barred also went to one node.

**Fix.** A server asks seven nodes both questions, and takes the first answer that four give. A confirmed revocation or bar misses at most three nodes. The same rule outvotes a node with a slow clock or an old cluster file.
If no four agree within a second, it goes by most of those that answered, as the small side of a cut must still let hosts in. Such a word can take a known party's secret away, but brings none back.

**What is left.** A server that has never looked a host up, and hears mostly stale nodes and fewer than four that agree, takes their word.

**Cost.** Such a look-up takes seven requests in place of one, and a full second while fewer than four nodes answer. A host whose credential was revoked and issued again gets in only once its server hears four nodes. Hosts still ask one node.

**Tests.** `PeersTest.nodesThatMissedARevocationOrARemovalLetNobodyBack`, `PeersTest.fewNodesTakeAKeyAwayButBringNoneBack`, and the script.
