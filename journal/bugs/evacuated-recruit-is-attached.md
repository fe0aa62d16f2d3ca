# A server got a copy after it was evacuated

**Found by** a model that tested evacuations in simulation.

**How it showed.** `evacuate` returned while a server was still receiving a volume's second copy. The server was attached afterwards.

**Cause.** Only the spare of a move was given up for its cordon.

**Fix.** A primary gives up a full copying once its receiver says that it is evacuated.

**Open.** A server learns of its cordon within 5 s, and an attach may be under way already. Closing that needs the cell to refuse the attach, as it does for a bar. A new volume's named secondary and a peer that returns from a clean stop are still attached, since the volume is safer on two copies.

**Tests.** `MoveTest.evacuatedServerThatNoRecordNamesStaysEmpty`, and the expected failure `norDoesOneWhoseCopyHasJustBeenMade`.
