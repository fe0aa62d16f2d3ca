# A step for nodes that were down stopped no other rollout

**Found by** a model that read the fence of rollouts. Another showed it on real processes.

**How it showed.** A resumed rollout ran a slow program for a node that it had left down. The node came up before the program stopped it. A second rollout counted on that node, and took a step.

**Cause.** A step's hold is kept by its own nodes, and these could keep none.

**Fix.** Such a step posts a notice at all nodes that answer. It stops other runs, but closes no node to seats. The step itself stops if another run holds a node.

**Cost.** A run that is killed in such a step leaves the notice, until it is run again or `--take-over` is given.

**What remains.** A run that stops by itself withdraws the notice, or one dead machine would stop every later run. So a node that comes up after that, with a reboot still pending, is not held.

**Tests.** `RolloutSilenceTest.aStepForNodesThatAreDownStopsOtherRollouts` and `StopTurnTest.aNoticeStopsOthersUntilItsOwnRolloutGoesOn`.
