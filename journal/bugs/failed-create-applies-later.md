# A creation that had failed took effect later

**Found by** a model that tested creating, deleting and reusing names under load.

**How it showed.** A full shard refused 400 creations, each as failed, while the network sent some datagrams again up to 30 s late. Some volumes were then deleted, and the nodes restarted. About ten of the 400 existed afterwards.

**Cause.** A refusal for want of room leaves a claim valid. The creator said failed if it had sent the claim only once, and so trusted the network not to copy it.

**Fix.** The creator withdraws a refused claim with a `Disown`, and says failed only if the entry's version has then risen. Otherwise it says unknown. A withdrawal always has room: see [full-shard-blocks-bar](full-shard-blocks-bar.md). Below level 4 it would not, so none is sent and the answer is unknown.

**Cost.** One more write of the shard for each refused batch.

**Test.** `FullShardTest.aLateCopyOfARefusedClaimWinsNothing`.
