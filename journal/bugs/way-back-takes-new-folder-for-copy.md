# Release 0.4.0 took a folder that a later one had made for a copy

**Found by** a model that tested the operator's tools.

**How it showed.** Under an upgrade hold, four nodes got new disks. They went back to 0.4.0 with a reboot, counted as copies, and their cells had no quorum.

**Cause.** The note that 0.4.0 looks for was kept, but never written.

**Fix.** A node writes it while the protocol level is below 3. The way back to 0.5.0 needs nothing, as that release has the same notes.

**Cost.** None.

**Test.** `FolderOriginTest.aNewFolderGetsTheNoteOf04WhileItsNodeMayGoBack`.
