# `create --csv` exited 3 after it had created volumes

**Found by** a model that tested the operator's tools.

**How it showed.** One of 20 rows named a barred server. 19 volumes were created, and the exit code said that nothing had changed.

**Cause.** The code looked only at the rows that failed.

**Fix.** A run that created some volumes, but not all, exits 4. It is safe to repeat.

**Cost.** None.

**Test.** The end of `RecoveryTest.everyRowOfAPlanIsAccountedFor`.
