# A late claim named nodes that had been removed

**Found by** a model that tested repair.

**How it showed.** A creator was paused between making cells and claiming their names, while their nodes were drained and removed. It then reported success, and up to 144 of 3,000 volumes could not be found.

**Cause.** The move of a cell that the catalog did not name counted as written. The late claim then entered the first location.

**Fix.** A publication now tells the two cases apart. A leaver defeats the claim of a cell that is not named, so its creator makes another. Drivers and newcomers publish again until the cell is named or dropped.

**Cost.** A creation whose cell moves before its claim may take one more try.

**Test.** `DrainTest.aClaimThatComesAfterTheDrainCannotNameTheDrainedNodes`.
