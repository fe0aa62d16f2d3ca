# A slow rename before a kill makes a true folder count as a copy

**Found by** a model that tested slow and full nodes.

**How it showed.** Renames in seven data folders took 300 ms. The nodes were killed, lost their marks and started. Five to seven said that they were copied, and a promote ended `no-majority`. No answer was wrong.

**Cause.** A note's two times must agree within 200 ms, and its rename sets one of them. [The earlier fix](stalled-note-makes-copy.md) made the note again, with another slow rename. So the notes were spoiled for as long as the disk was slow.

**Fix, in part.** After a slow rename the node stamps the note again where it is, and syncs the folder. What counts as a copy has not changed.

**Still open.** A node that dies after a slow rename has taken effect, and before the new stamp is saved, has a copy after a reboot. `vouch --moved` mends that.
The kernel finishes a rename that a kill meets, so on a slow disk this is not rare. The model's script cannot show it: `strace` delays the call before it begins.
A stamp that itself takes 200 ms spoils the note too.

**Rejected, untried.** Such a note is just like one that a tool has put back. A longer limit, a stamp set ahead, or two notes of which one must be good would each let some restore pass.
To stop renewing on a slow disk would give older backups the notes that the folder has.

**Cost.** One more `stat` for each note, twice a second.

**Test.** `FolderOriginTest.aKillBetweenSlowRenamesMakesNoCopy`. `aKillInsideASlowRenameMakesNoCopy` is the expected failure.
In one rerun of the script no folder was a copy and the promote was granted. `testing/kernel/disks` passes. No power cut was tried.
