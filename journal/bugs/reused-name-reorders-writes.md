# One client's writes passed each other after a name was used again

**Found by** a model that tested the clients and connectors.

**How it showed.** A client that knew a name's last volume sent up to 12 puts to its next one. Each was granted, and in about a third of 100 volumes the key held an earlier value.

**Cause.** A write left its line when it went to the driver. When the old cell answered that it was deleted, the write joined the line again at the end, behind later ones.

**Fix.** A write keeps its place until it ends, and goes only to the cell where all earlier writes are. That covers every way in which a name gets a new cell. "No such volume" waits for its turn too: a later write could get that answer while an earlier one went on to find the new volume.

**Cost.** Each write has an entry in a map while it is under way. A promote waits for earlier writes to come back from a name's old cell.

**Tests.** `WriteOrderTest.writesKeepTheirOrderOnTheWayToTheNamesNextVolume` and `noWriteMissesAVolumeThatAnEarlierOneHasFound`.
