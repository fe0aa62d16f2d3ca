# An image from after the last count served while its peer is off

**Found by** a model that reviewed [the counts](../evidence-of-copies.md).

**How it showed.** A server starts, unbarred, on an image that is newer than the last count that the cell got. Its peer is off. It serves old blocks.

**Cause.** Take a pair of A and B, and a time t after which the cell hears nothing from them.

1. Both lose their power at t. A stays off, and B starts on its own disk. B has every write.
2. An image of B is taken at t. A host writes, and both copies acknowledge that. Both lose their power. A stays off, and B starts on the image.

In both histories B has the same disk, the cell holds the same, and A is silent. The host may have died with them. So any rule does the same in both. If B serves, the second loses a write. If it waits, no volume outlives a power cut that one server does not survive.
The second history can be ruled out only if the cell hears of each write before it is acknowledged. Then every write stops while Tidepool is down, and the manual promises that none does.

**Fix.** B waits. A copy that starts as one of a pair does nothing with the volume until its peer has told what it has heard of its count (`Restart`). A bar or removal of the peer ends the wait, and so does `trust-copy`.
Release 0.7.0 promised that no write is lost while one copy keeps its disk, as A does. Its manual does not promise that B serves alone after both have lost power. Nodes [make the same choice](../contradictions-in-0.7.0.md#promises-that-cannot-both-be-kept).

Any server answers from its saved counts, even if it is wiped, deposed or in a later epoch. So the wait ends whenever both agents run this release.

| design | why not |
| --- | --- |
| Hold back only the promote (`ADOPTS_UNHEARD`) | Spin loses a write. The promote may have been granted before the crash, or made by hand |
| Hold back only the next record (`PROMOTES_UNHEARD`) | The image deposes the good copy |
| Answer only for the epoch that was asked (`FORGETS_EPOCH`) | An `unbar` gives the same pair a new epoch, and with it new counts |
| No wait after a clean stop | An image of a stopped server is the commonest kind, so the cell would have to hear a count before the next write. And a clean stop of one server already leaves the other as the only copy |

The first run on real processes waited for ever, which showed that [the two could not hear each other](restarted-pair-refuses-each-others-notes.md).

**Cost.** A volume waits for an operator if both servers go down together and only one returns, or if the survivor restarts before it has saved its takeover. One `bar` frees all of the lost server's volumes. `conform --power` now trusts the copy that returns.

**Limits.** An only copy has no peer to ask. And [no count exposes the very newest image](image-amid-last-writes.md), or [some from between two epochs](image-from-between-epochs.md).

**Tests.** `EvidenceTest.imageFromAfterTheCellsLastCountServesNothingAlone` and the four after it, `ServerReportsTest`, the searches with `IMAGE` in `testing/model/cases`, and `pairs/image-after-last-count`.
