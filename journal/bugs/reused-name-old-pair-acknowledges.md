# A deleted volume's pair served the next volume of that name

**Found by** a model that tested the clients and the samples.

**How it showed.** With no fault, a volume was deleted and created again on other servers. A new host asked the old primary first. It read the deleted volume's blocks, and its writes went where no record pointed.

**Cause.** A healthy pair asks Tidepool nothing, and a host's request named only the volume.

**Fix.** Hosts and copies carry the volume's [first epoch](../whole-copies.md#which-volume-a-copy-belongs-to). The same mistake was in the handling of refusals, whose record may be the next volume's. A refusal now only makes a server look.

**Cost.** A host needs one answer from Tidepool when it opens a volume.

**Tests.** `CopyTest.aDeletedVolumesPairServesNoHostOfTheNextVolume` and `blocksAreNeitherServedNorDroppedForAVolumeWithoutAFirstEpoch`, and their twins in `storage_server_test.py`.
