# `recover` waited for ever for a removed zone

**Found by** a model that tested the operator's tools on real processes, in three of three runs.

**How it showed.** All zones but one were destroyed, and the last rebooted. After `remove --lost`, every `recover` exited with 3, as the survivors were still asking their witnesses.

**Cause.** A rebooted zone awaited witnesses in other zones, even removed ones.

**Fix.** That of [the drained zone](power-cut-awaits-drained-zone.md): only active nodes are awaited, and a removal ends the wait.

**Test.** `RebootTest.aPowerCutAwaitsNoZoneThatWasDrainedOrRemoved` fails without the fix. The script is `recovery/recover-awaits-removed-zone`.
