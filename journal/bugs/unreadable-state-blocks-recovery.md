# One state that throws stopped every recovery

**Found by** reading, when the quarantine was built. It is fixed in part.

**How it showed.** A node with a row that it could not decode refused each search that met the row. A recovery needs every node, so one such
cell kept all lost volumes from coming back. That volume itself could be neither deleted nor recovered.

**Cause.** Leaving the row out would make a live cell look lost, and the node had no third answer.

**Fix.** The node shows the row's head: its seat, members, name and record. The seat counts as a survivor, and any readable state is taken before the head.
So the recovery leaves that cell alone, and goes on with the others. Surveys keep the old message, or `what-if` would count a seat that cannot vote.

**Still open.** The volume cannot be deleted or recovered until a release that can read it is [rolled out](quarantine-blocks-its-own-mend.md), or its members have been emptied one at a time. Overwriting its rows
would destroy what a later release could save, so that needs the operator's word, and no command takes it. A row whose head throws still stops the search.

**Cost.** One method, used from protocol level 4 on.

**Tests.** `SalvageTest.aStateThatThrowsStopsNoSearchAndIsNotTakenForLost`. `LimitsOfRecoveryTest.aVolumeWhoseStateThrowsCanBeDeleted` is an expected failure.

**Ended in 0.7.0**, with its expected failure, by [a new design](../volume-identity.md): `delete --force` erases such a volume (`ErasureTest`).
