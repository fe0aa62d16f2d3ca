# `connect` went on asking a stopped primary

**Found by** a tester, which was a model, with `testing/faults/pairs/connect-misses-failover-after-restart.sh`.

**How it showed.** All nodes restarted, and the volume then failed over in 0.4 s. The guest waited for up to 7.9 s.

**Cause.** `connect` learned records only from its watch, which the restart had erased.

**Fix.** It already asks the secondary too. If that answers, it reads the record. A read each second while a guest waits would have added to every storm.

**Tests.** `HostRelayTest.answerOfTheSecondaryShowsThatTheRecordIsOld`, and the script.
