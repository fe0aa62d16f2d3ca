# Retiring all the seeds left no command able to find a volume

**Found by** a model that tested the catalog.

**How it showed.** Seven new nodes joined, and the first seven were drained, removed and stopped, as the runbook said. Then `seeds` found no node, and nor did any other command.

**Cause.** The runbook mended the cluster file last, and `seeds` needs a seed that answers. `drain` called nodes safe to stop without a look at the seeds. `seeds` also chose drained nodes.

**Fix.** If no seed would stay, `drain` and `remove` write active nodes as seeds before they change anything. They stop if the file cannot be written. `seeds` chooses only active nodes, and the runbook has it before the stop.
They leave the file alone while a seed stays, since it is often a read-only secret.

**Cost.** Draining the last seed needs a writable cluster file.

**Left.** The operator still has to hand the new file out.

**Test.** `UpkeepTest.aNewNodeTakesThePlaceOfADrainedOne`.
