# Two or three stalling nodes made a client hold back its ordinary work

**Found by** a model that tested the clients, and [the fix for one such node](stalling-node-overloads-client.md).

**How it showed.** Three of nine nodes ran for 0.1 s in every 5 s. The slowest reads took 1.1 to 2.4 s, look-ups up to their timeout of 10 s, and in one round 797 calls ended as `overloaded`. Failovers with a known location were not slowed.

**Cause.** A queue counts as widespread once four nodes report one, but the count was of pairs of node and priority. The stall's 5 s were then assumed for every calm node. A look-up that had asked a stalled node also waited twice that long.

**Fix.** A queue of over 250 ms is taken for a stall unless four different nodes have over 125 ms. It then says nothing of other nodes, and a look-up asks the next at its usual pace.
The slowest reads took 0.07 to 0.47 s, and look-ups 0.9 s, in three rounds.

**Failed fixes.** Counting different nodes for queues of any length failed `OverloadTest.aBurstThatTakesSecondsIsServedWhole`, probably as a burst was noticed later.
Taking any report of a fourth node as proof passed in the simulator. On real nodes reads still took 1.6 s in one round of three.

**Cost.** A new client in a flood can ask up to three more nodes for a look-up before it knows of the flood.

**Test.** `SlowMemberTest.norDoThoseThatMeetAStallingMinority`.

**The changed test was checked** by a model that wrote none of it. `lookUpsThatMeetItDoNotHoldBackReads` keeps its load and limits.
