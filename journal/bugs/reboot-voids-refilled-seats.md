# A clean reboot voided the seats that a node had refilled

**Found by** a model that tested rejoining and refill on real processes and disks.

**How it showed.** Four nodes got new disks one at a time, in a zone that could not renew seats. Each rebooted once before its refill. When the four later rebooted together, every cell was lost.

**Cause.** A reboot begins a *dormant* incarnation, and the next reboot deletes it if it has granted no seat. A refill holds its seats under that incarnation but grants none, so the fills' holder was forgotten and the seats read as void.

**Fix.** A fill wakes its holder, as a granted seat does. A start no longer trusts the saved flag alone: it reads the holders from the table of fills, which also mends a folder that 0.7.0 left in that state. Those holders are published, and are never dropped as too old.

**Not taken.** Syncing the end of dormancy before the first claim. A holder that is forgotten before its seat is stored has voted in nothing, and its successor simply claims again. The sync would only have delayed each refill.

**Test.** `RefillTest.soTheyDoOnDisksThatHadRebootedBeforeTheyRefilled` fails without the fix. The script is `rejoin/reboot-voids-refilled-seats`.

**Cost.** One pass over the table of fills at each start. It is nearly always empty.
