# The Java sample confirmed a torn block after a restart

**Found by** a model that tested the samples and the agent.

**How it showed.** A full disk tore a block and stopped the secondary. It restarted before it was dropped, and confirmed the host's retry without writing. After a failover half of the block was zeros.

**Cause.** The version is at the slot's head, which was the part that the disk had taken.

**Fix.** Both samples write a block's data first, and its version last.

**Cost.** Two synced writes for each block, in the samples only.

**Test.** `test_half_a_block_is_confirmed_neither_at_once_nor_in_a_retry`, for Python. The Java sample was checked only by the finder's script, which fills a tmpfs.
