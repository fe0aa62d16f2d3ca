# A caller that polled with a refused `cas` starved all other writers

**Found by** a model that checked a record of clients' requests against the promises.

**How it showed.** One Java client asked for a lock with a `cas` that was refused, 20,000 times and then ten times a second. Every other put and switchover of that volume ended as `no_majority`, so the lock's owner could not release it. No node or link had a fault.

**Cause.** A refused write leaves its promise and takes no slot. The caller's next ballot must be above that promise, and was one round higher. A round stands for a millisecond of waiting, so the poller soon seemed older than any timeout.
0.7.0 climbs in the same way, but passed a rival that it had met three times. Since [the fix for far writers](near-writer-starves-far-writes.md), a rival had to stand still for its turn, and each poll began a new turn.

**Fix.** The next ballot keeps the round, and adds a random step of 40 bits to the rest. So a poller's round stays what its work had really waited.
A poller of 0.7.0 still climbs, and one slow try can leave a high round. So a rival whose round grows at under half the pace of time gets no new turn, until the waiting party has passed it once.

| other option | why not |
| --- | --- |
| Count a wait from its start, however the rivals' ballots rise | Every write beside an old poller would wait 1 s. In a slot that a flood keeps open, all writers would pass each other, and not go oldest first |
| Use the left ballot again | Two processes that were resumed from one snapshot could give it two values |
| Climb only if the known state says that the write will succeed | A write that is refused as `full` would still climb |

**Cost.** A reference for each route.

**Left.** A poller of 0.7.0 that is refused over 500 times a second still starves others, as it does among callers of 0.7.0.

**Test.** `RivalsTest.aWriterGetsPastOneThatIsRefusedAgainAndAgain` and the test after it, and the script `record/refused-cas-starves-writers`.
