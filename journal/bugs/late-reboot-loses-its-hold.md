# A rollout frees nodes whose reboot it has asked for, but not seen

**Found by** a model that tested the fence of rollouts. It is open, and no fix was tried.

**How it shows.** The step's program asks for a reboot and returns, and the rollout stops with "n3 has not restarted". A second rollout with `--slack 0` then takes steps. When n3 went down beside its three nodes, reads ended as `no_majority`.

**Cause.** A rollout that stops frees its nodes, unless its program timed out. By reading, that includes a program that fails after it has asked for the reboot.

**To try.** Keep the hold from the program's start until the restart is seen.

**Test.** `RolloutTest.aNodeWhoseRestartMayStillComeStaysHeld`, an expected failure.
