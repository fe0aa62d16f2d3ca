# A stall while a note was made left a false sign of a copy

**Found by** a model, by reading.

**How it showed.** A test stalled the last renewal of a stopping node for 300 ms. The folder then counted as a copy.

**Cause.** A note's two times must agree within 200 ms, and its rename sets one of them.

**Fix.** The node checks the notes that it has made, and makes them again, up to five times.

**Cost.** A power cut between the spoiled note and the next can still make a copy.

**Test.** `FolderOriginTest.aNoteThatAStallSpoiledIsMadeAgain`.
