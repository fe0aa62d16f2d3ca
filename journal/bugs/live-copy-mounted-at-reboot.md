# A copy of a running node's folder was taken when it covered that folder after a reboot

**Found by** a model that tested the fixes of the tools.

**How it showed.** Four nodes started on such copies as old disks. All 84 cells were lost until the true folders were back.

**Cause.** [The note](old-copy-mounted-over-last-folder.md) had only the position at the run's start.

**Fix.** A clean stop notes the synced position too.

**Open** in part. After a power cut the note has only the start, so such a copy is still taken. It then counts as a copy or an old disk, and gives no wrong answer. Noting every sync would put the system's disk on the path of each write.

**Tests.** `FolderGuardTest.norFromDuringIt`, and the script `runbooks/live-copy-mounted-at-reboot`. `norFromDuringARunThatLostPower` is an expected failure.
