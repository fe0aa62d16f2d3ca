# An `unbar` that waited in a paused node's socket undid a later bar

**Found by** a model that tested the fixes to bars.

**How it showed.** An `unbar` over HTTP went to a paused node, and its caller hung up. A `bar` passed that node over, and exited with 0. The node resumed and lifted the bar, and the server got a copy.

**Cause.** The request's time began when the node read it. More widely, bars and unbars chose their versions by their own clocks, so a late or failed one could beat a later one. That had been patched five times.

**Fix.** A bar, unbar or removal now takes the same three steps, at every protocol level.

1. It reads all but three nodes, and has four save the version that it will write (`Reservation`). A bar or removal takes a new one. An unbar takes that of the last bar that it saw, and wins the tie, so it lifts no other.
2. It checks that its caller still waits. Whatever that caller begins later will find the reservation.
3. It writes just that version, and ends as unknown if it meets a later one.

A caller waits until its timeout, or until it cancels its future or closes its connection. A hang-up can be lost, so a node also drops such a request around a pause of its own,
and drops an unbar that finds a bar of which the node knew nothing when the request came.

**What is left.** An `unbar` that is delayed before it reaches a running node, on a connection that stays open, as through a proxy. The node gets the same bytes as for a new request, and the API of 0.5.0 names no bar, so it must grant both or neither.
Commands and nodes of 0.5.0 reserve nothing, and outbid what they meet.

**Cost.** One more write on four nodes, and a roster entry for each server that was ever barred or removed. A bar that reaches fewer than four nodes now changes nothing.
Over HTTP and gRPC these calls take 20 ms more, get a 504 within 2 s of a node's pause, and do nothing for a caller that closes its half of the connection early.

**Tests.** `LateUnbarTest`, and in `MissedBarTest` `norDoesOneThatANodeTookBeforeItKnewOfTheBar` and its neighbours.
