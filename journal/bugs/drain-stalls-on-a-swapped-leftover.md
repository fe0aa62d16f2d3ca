# A drain stalled on a leftover that was swapped late

**Trigger.** A draining node has a seat in a [leftover](../leftovers.md), and has proven that the row is of no use. Another member has yet to hear that it is a leftover, and mends the cell after a reboot or a wipe.

**Effect.** `drain` exited with 4. In one run of `.ci/upgrade` at f1081d17, on five busy cores, 122 replicas stayed for 90 s.

**Cause.** A new seat or generation voids the proof, and `Handover` sought another only if the node had left the cell or the cell was deleted. Nobody moves a leftover, so the row counted as a seat until some chore touched it. Chores hardly run under load.

The failed run left no logs. We first suspected the catalog's writes and the look-ups of a name that keeps changing hands. A build that printed the draining node's rows every 8 s then ran three drains under the same load, each after a reboot and a wipe.
In two of them the last rows were 56 and 41 seated leftovers that had been released before, with no hand-over queued. Those drains still ended, so the long stall is inferred to be the same.

**Fix.** A draining node seeks a new proof whenever one is voided.

**Test.** Both cases of `LeftoverTest.aDrainEndsThoughALateSwapTouchesALeftover` fail without the fix.
