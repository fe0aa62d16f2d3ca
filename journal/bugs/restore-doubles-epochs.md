# Overlapping restores doubled the epoch, and a later one took it down

**Found by** a model that tested the operator's tools.

**How it showed.** Two restores overlapped, with true clocks. The slower gave epochs of twice the time. A restore into the next cluster then gave lower ones.

**Cause.** The clocks were read before the last era. An era that was ahead by a microsecond was taken for proof of a wrong clock, and the time was added to it.

**Fix.** The era is read first. If it, or an epoch in the backup, is at most two minutes ahead, the command waits for the clocks to pass it. One run has one epoch, which is recorded, and backups keep it.
Taking the last era plus one was rejected: volumes of that era may have used those epochs.

**Cost.** A wait of up to two minutes, if clocks differ.

**Test.** `RecoveryTest.anEraThatIsJustAheadOfTheClocksIsWaitedFor`.
