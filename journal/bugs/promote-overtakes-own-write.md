# A promote overtook the write that its thread had just made

**Found by** a model that recorded clients' calls. 0.5.0 has it too, and [the earlier fix](writes-lose-their-order.md) missed it.

**How it showed.** One thread called `put` and then `promote`, without waiting. In 242 of 300 volumes the promote came first, and the put was refused for its stale epoch.

**Cause.** A promote is handed to the client's loop ahead of all other work, before anything there could see the order.

**Fix.** Writes on their way to the loop stand in a line for each volume, and a promote takes those before it along. The script now has 300 of 300 in order.

**Not chosen.** Sending such a promote through the ordinary queue is less code, but a flood could then delay it or shut it out.

**Cost.** A short lock and a map entry for each write.

**Test.** `WritesInTransitTest`. Only the script on real nodes was seen to fail without the fix.
