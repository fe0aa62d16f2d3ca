# The Java sample confirmed a torn block after a restart

**Found by** a model that tested the samples and the agent.

**How it showed.** A full disk tore a block and stopped the secondary. It restarted before it was dropped, and confirmed the host's retry without writing. After a failover half of the block was zeros.

**Cause.** The version is at the slot's head, which was the part that the disk had taken.

**Fix.** Both samples write a block again if they hold other data under its version. The first fix wrote the version last, and [brought another bug](sample-read-taken-back-after-kill.md).

**Cost.** None.

**Tests.** `CopyTest.aRetryWritesAgainWhatAFullDiskCutShort`, and `test_half_a_block_is_confirmed_neither_at_once_nor_in_a_retry`.
