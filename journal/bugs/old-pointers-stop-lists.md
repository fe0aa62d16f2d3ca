# After two drains in a row, lists and follows fail though every cell is whole

**Found by** a model that tested the core on real processes. It repeated in both of two runs, and passed without its trigger.

**How it showed.** Of 12 nodes, one was drained and left running, and then four more were drained and stopped. `list --prefix` exited with 5, `follow` stayed `behind`, and `remove-server` removed nothing.

**Cause.** By reading: `RowFilter` judges a former member's row by the seats of the swap in which it left. Those name four stopped nodes, so each volume is doubtful, and `Coverage` gives up past 1,000.

**Fix.** A former member looks a row up, and takes the cell's present state, once fewer than four of the nodes that it names are up. Lists can still fail for the seconds that this takes.

Sending the doubtful names in pages was not chosen. Every follower would then read every doubtful volume of the cluster.

**Tests.** `CoverageTest.aFormerMembersRowsStopNoListOnceTheNodesThatTheyNameAreGone`, and the script `catalog/old-pointers-stop-lists`.
