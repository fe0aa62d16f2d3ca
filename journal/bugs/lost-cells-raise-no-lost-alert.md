# A lost cell that still had a seat raised no alert of its loss

**Found by** a model that followed the runbooks on real processes.

**How it showed.** Four of seven nodes started on empty disks. `status` had 114 lost cells, and `tidepool_cells_lost` was 0.

**Cause.** The metric came only from the catalog's audit, which finds cells with no seat at all.

**Fix.** The member that counts a cell also counts it as lost, by the rule that `status` uses.

**Test.** `AdviceTest.andSoAreLostCellsThatStillHaveSeats`. The script is `runbooks/lost-cells-raise-no-lost-alert`.
