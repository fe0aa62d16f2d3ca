# A list passed over a replica that it could not read

**Found by** a model that read [the notes on poisoned cells](../poison.md). It needs a damaged row or a bug, so it was not seen on real processes.

**How it showed.** In the simulator, four members alone had an attach, and their rows could not be read. The list of that server's volumes was empty and complete, so `bar` would have succeeded.

**Cause.** A pass quarantines a row at which it throws, and goes on. The search took that for a row that does not match. It also skipped the vote of any quarantined cell.

**Fix.** The search reads quarantined rows too. If one throws, the node names the volume as doubtful, and the asker reads it. If not even the name can be read, the node answers no search, and counts as silent.

`SyncRequest` still reports such a row as compared. Its askers take no answer as proof, and ending the reply there would keep them from all later cells.

**Cost.** While a cell cannot be read on a majority, no list with a condition is complete.

**Test.** `UnreadableRowTest`.
