# Two agents that had both restarted refused each other's notes

**Found by** the model that fixed [the image from after the cell's last count](image-after-last-count.md), with `testing/faults/pairs/image-after-last-count.sh`.

**How it showed.** Both copies of a volume sent their counts five times a second, and neither ever got one. The simulation has no seals, so it showed nothing.

**Cause.** A note counts only if it is later than the sender's last, and one that does not is answered with a hello. Hellos took part in that order. When the two sent in turn, each note repeated an older stamp than the hello just before it. So it was refused, and caused the next hello.
Beats and echoes follow each other at once, which hid it. Before a copy waited for its peer, it meant that only the cell's counts could expose an image.

**Fix.** A hello brings a stamp, and outdates only other hellos. Nothing changes on the wire.

**Tests.** `SealsTest.twoThatSendInTurnHearEachOther`, and the script.
