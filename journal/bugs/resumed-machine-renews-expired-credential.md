# A resumed machine renewed an expired credential

**Found by** a model that tested [the votes of machines](resumed-machine-takes-expired-token.md).

**How it showed.** A machine with four of nine nodes was paused while a credential expired, and heard no other for 8 s after it resumed. It renewed the credential for 30 days, and a later promote was granted.

**Cause.** Before a renewal, a node has three others confirm its time. All three were on its own machine.

**Fix.** It asks only nodes of other machines, if the cluster has three such.

**Cost.** A node renews nothing while it hears fewer than three of those. Renewals begin with half of a credential's life left, so they can wait.

**Test.** `SharedDoubtTest.theNodesOfOneMachineConfirmEachOtherOnlyIfThereAreNoOthers`, and the script `guards/resumed-machine-renews-expired-credential`.
