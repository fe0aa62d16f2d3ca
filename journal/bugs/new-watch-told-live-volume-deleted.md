# A new watch was told that a live volume was deleted

**Found by** a model that tested the clients. It came from the [fix of missed deletions](watch-misses-deletion.md).

**How it showed.** A node, agent or client with an open watch missed a deletion, and the name was used again. A watch that began there afterwards heard the old volume's record, and then that there is no such volume.

**Cause.** All watches of one name at one party share their state, and a new one took it over unchecked. When the party found that the old volume was gone, it told them all.

**Fix.** A listener hears nothing of the volume until a read that began after it joined has answered. If that finds another volume, the listener moves to a new watch. "No such volume" also goes only to those who came before its read.

**Cost.** A watch of a volume that is watched already waits for a read, as the first one does. Those that come together share it.

**Test.** `WatchTest.aListenerThatComesAfterThatHearsOnlyTheNewVolume`.
