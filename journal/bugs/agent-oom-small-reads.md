# An agent ran out of memory once its receipts held many small values

**Found by** a model that tested the documented limits.

**How it showed.** A primary sent 64 transactions to each of 900 volumes, and each read 64 values of one byte. The secondary's agent died after at most 671 reads, at every start.

**Cause.** A value counted as its length plus one byte, but takes over 40. A state of 190 KiB was charged 9 KiB.

**Fix.** That of [agent-oom-old-epochs](agent-oom-old-epochs.md).

**Tests.** `KeptStatesTest.soDoManySmallValues`, which sets the bound as a node does, and the script `limits/agent-oom-small-reads`.
