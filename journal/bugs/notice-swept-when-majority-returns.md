# A second rollout swept away a notice that was in force

**Found by** a model that tested the [notice](silent-step-takes-no-fence.md) of a step for nodes that are down.

**How it showed.** Four of seven nodes crashed. `rollout --back` posted its notice at the other three, and started a slow program. The four came up by themselves, and a second rollout took a step.

**Cause.** A notice that most nodes lacked was taken for ended, [as a recovery is](ended-recovery-blocks-rollouts.md). But a recovery needs every node, and a notice does not.

**Fix.** Only recoveries are swept. A rollout withdraws its notice once more when it finishes.

**Cost.** A node that misses every withdrawal stops other runs, until it restarts or `--take-over` is given.

**Test.** `StopTurnTest.aNoticeStaysThoughItsStepIsForMostNodes`.
