# A witness that restarted denied that it had rebooted

**Found by** a model that tested disks and reboots.

**How it showed.** After a power cut, two of four nodes were restarted before a fifth booted. The fifth stayed a suspect, and five good members never committed.

**Cause.** A witness said "rebooted" only in its first process after the boot.

**Fix.** At each reboot it stores a digest of the ticks that it has from each node. It says "rebooted" of a node for as long as that digest holds.
A list of names would have gone stale while 0.5.0 ran on the disk. A digest cannot.

**Cost.** One more row, of 8 bytes for each witnessed node, which 0.5.0 ignores.

**Test.** `RebootTest.witnessesThatRestartStillKnowThatTheyRebooted`.
