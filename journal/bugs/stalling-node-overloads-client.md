# One stalling node made a client hold back and refuse its ordinary work

**Found by** a model that tested slow and full nodes.

**How it showed.** One of nine nodes ran for 0.1 s in every 5 s. A Java client's look-ups took up to 4.2 s and its reads of known volumes up to 1.6 s. Some ended `overloaded`, beside eight idle nodes.

**Cause.** A look-up has no members, so `ClientLimiter` gave it the queue of whichever node spoke last. A report of 5 s shrank the window to one. The held look-ups then braked every round that had the sick node as a member.

**Fix.** Any node can answer a look-up, so only queues that are widespread count for it.

**Cost.** A flood of look-ups that crowds only a node or two no longer shrinks the window. Silence still holds it.
A look-up may still ask the sick node first, and later ones wait for its second try, as they do beside a paused node.

**Test.** `SlowMemberTest.lookUpsThatMeetItDoNotHoldBackReads`: the slowest read took 180 ms, and now takes 2 ms.
In three rounds on real processes nothing was refused. The slowest reads took 0.01 to 0.17 s, and the slowest look-ups 0.6 to 1.0 s.
