# A server whose disk hangs keeps other servers' volumes on one copy

**Found by** a model that tested supervised volumes on real processes. It repeated in both of two runs, and passed without its trigger.

**How it showed.** A server's file system was frozen. After 60 s a volume that had picked it still had one copy, and a new one had not opened.

**Cause.** By reading: the recruit waits for a save that has no time limit, and goes on sending echoes, so the primary never gives it up.

**Open.** No fix has been tried. Echoes could stop while a save is overdue.

**Test.** The script `pairs/hung-recruit-is-never-given-up` exits with 1.
