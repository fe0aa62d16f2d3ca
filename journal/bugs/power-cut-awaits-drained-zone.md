# After a power cut, a cluster waited for a drained or removed zone

**Found by** a model that tested rejoining. Another, which tested recovery, met the same wait after `remove --lost`, where `recover` refused for ever.

**How it showed.** The only node of a second zone was drained and stopped. After a power cut in the first zone no node voted, though all seven members of every cell were up.

**Cause.** A zone that has rebooted as a whole waits for a witness in another zone, which could show that it was restored from snapshots. Both the choice of those witnesses and the wait ignored roles.

**Fix.** Only an active node is awaited, and a change of role ends the wait. The choice prefers active nodes for the outside places, so a cluster of three zones with one drained is still watched by the third.

**What stays.** A zone that is dead but still active is awaited, since nothing tells it from one beyond a cut. Remove its nodes, or vouch.

**Test.** `RebootTest.aPowerCutAwaitsNoZoneThatWasDrainedOrRemoved` fails without the fix. The scripts are `rejoin/power-cut-awaits-drained-zone` and `recovery/recover-awaits-removed-zone`.

**Cost.** A cluster whose other zones are all drained has the protection of a cluster of one zone. Drained witnesses that run and answer still expose an old disk.
