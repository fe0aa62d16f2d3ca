# After two drains in a row, lists and follows fail though every cell is whole

**Found by** a model that tested the core on real processes. It repeated in both of two runs, and passed without its trigger.

**How it showed.** Of 12 nodes, one was drained and left running, and then four more were drained and stopped. `list --prefix` exited with 5, `follow` stayed `behind`, and `remove-server` removed nothing.

**Cause.** By reading: `RowFilter` judges a former member's row by the seats of the swap in which it left. Those name four stopped nodes, so each volume is doubtful, and `Coverage` gives up past 1,000.

**Open.** No fix has been tried. The doubtful names could be sent in pages, or a former member could bring such a row up to date.

**Test.** The script `catalog/old-pointers-stop-lists` exits with 1.
