# A retry turned `barred` into `condition_failed`

**Found by** a model that tested consensus.

**How it showed.** A keyed attach was refused as `barred` or `no_such_server`. After the cure, its retry told a current primary that its epoch was stale.

**Cause.** A receipt stores only that a command was refused. Each try worked the reason out anew.

**Fix.** A refused change that the receipt's own record allows can only have been refused for a server's sake. The refusal for an unknown server also reads one key, so its receipt has a value, which tells the two reasons apart. No stored form changes.

**Cost.** A `no_such_server` that 0.5.0 stored [read as `barred`](upgrade-turns-no-such-server-into-barred.md) at first.

**Test.** `KeyedRequestsTest.aRefusalKeepsItsReasonOnceTheServerIsAddedOrUnbarred` and `aVetoedSwitchoverIsBarredInEveryTry`.
