# A slow write and a new copy broke each other for ever

**Found by** a tester, which was a model, with `testing/faults/pairs/slow-write-and-new-copy-never-end.sh`.

**How it showed.** A volume had one copy, and its host sent 32 MiB over 16 Mbit/s while the second server returned. The driver failed every 6 s. The write was never answered, and no second copy was made.

**Cause.** [QEMU starts no mirror while a request is half passed](half-sent-write-breaks-a-moving-pair.md), and answers nothing meanwhile. So the copy was fenced, the guest repeated its write, and the primary recruited again at once. Only a mirror that the driver called broken put the next try off.

**Fix.** A fence amid a copying puts it off too, by 5, 15, 35 and then 60 s. The write ends in one of those pauses.

**Cost.** If an only copy's driver or save fails amid a copying, the next begins 5 s later than it did, or more if it fails again.

**Limit.** The root is open. One request that takes over a minute, such as 32 MiB at 4 Mbit/s, fits no pause. A host that sends slow requests without a break can keep the volume on one copy.

**Tests.** `CopyTest.soIsOneThatHangsThePrimarysDriver`, and the script.
