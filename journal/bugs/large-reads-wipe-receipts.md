# A few large reads made a volume forget its request keys

**Found by** a model that tested the consensus core. 0.7.0 has it too.

**How it showed.** A keyed `put` was granted, and transactions followed that read a key of 7,000 bytes. The put's retry was `forgotten` after 100 of them, or after 5 and a restart of the nodes. The manual promises 64 results on disk and 8,000 in memory.

**Cause.** The state drops its oldest receipts until their reads fit in 8 KiB, and a member's memory did the same at 512 KiB. So small receipts went with the large ones. Even small reads cost 300 bytes each, which left 1,700 receipts.

**Fix.** In memory, reads have room of their own, and only the reads of an old receipt are dropped (`ReceiptHistory`). A member that has a receipt without its reads tells nothing, so that key is neither answered nor ruled out.
On disk, a member saves those of the last 64 receipts that the state lacks, in a row beside it. The row names the receipt that follows it, so one that a crash has parted from its state counts as none.

| other option | why not |
| --- | --- |
| The state drops only an old receipt's reads | Callers of 0.7.0 compute the next state themselves, and carry it to members. Two states for one slot would disagree on which commands are new |
| The proposer leaves a large read out of the command | Every release would agree, but the newest transaction would lose its values, and it is the likeliest to be retried |
| Keep all reads | 64 results would take 512 KiB on disk for each volume, and 8,000 would take 64 MB of heap |

**Cost.** While large reads keep a state short of receipts, each write also saves a row of about 1.2 KB. It needs level 6. A node's memory of receipts may take 8 MiB, where it took 4.

**Open.** The manual now states these limits, but 0.7.0 promised 64 and 8,000 results with none. A node's 8 MiB hold that many for only 16 volumes. A large read's own retry is forgotten as early as before. A member that joins later has no row, so a volume whose members were all replaced has only its state.

**Test.** `KeyedWriteTest.eightThousandWritesThatReadPushOutNoResult` and the four tests after it, of which `aWriteWhoseLargeReadsAreForgottenIsNotAppliedAgain` is an expected failure, and the script `paxos/large-reads-wipe-receipts`. Tests that overflowed the members' memory with large reads now take 8,300 writes for that.
