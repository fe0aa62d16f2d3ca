# `bar` listed only the first 1,000 sole copies

**Found by** a model that tested access and bars.

**How it showed.** A wiped server was the only copy of 1,200 volumes. `bar` listed 1,000, with no count. The runbook deletes those and runs `unbar`,
which made the empty server the primary of the other 200. Over HTTP the list ended at 10.

**Cause.** `Inventory` returned the first page of the stand-in's volumes, and dropped its cursor.

**Fix.** It reads all pages. The message has the count and the `list` command, also when the outcome is unknown. HTTP and gRPC still carry ten examples, as a gRPC
failure has to fit its trailers. `unbar` says how many volumes it gave back.

**Cost.** One more search for each further 1,000 sole copies.

**Test.** `BarTest.aBarListsEverySoleCopy`.
