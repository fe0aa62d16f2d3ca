# The Python sample confirmed a block that a full disk took only half of

**Found by** a model that tested the samples and the agent.

**How it showed.** A secondary's disk was full for a moment. After a later failover the host read half of an acknowledged block, and zeros.

**Cause.** The sample ignored the count that `pwrite` returns. A slot spans two pages of a sparse file, so Linux wrote the first and gave no error. The version is at the slot's head, so the block looked stored.

**Fix.** A short write ends the server, as it does in Java. Its restart had [another fault](sample-confirms-torn-block-after-restart.md).

**Cost.** None.

**Test.** `test_half_a_block_is_confirmed_neither_at_once_nor_in_a_retry`, and the finder's script on a full tmpfs.
