# A suspend stretched a lease

**Found by** a model that read the manual beside the promises.

**How it showed.** It was never run. A primary that was suspended and deposed could give old blocks for up to 1.8 s after it woke.

**Cause.** Leases went by the monotonic clock, which stands still during a suspend.

**Fix.** At each request the gate compares that clock with the boot clock. Once they have drifted apart, only a lease from a later beat counts. Converting the lease to the boot clock would not do, as the supervisor repeats its last lease when it wakes. See [the design](../gate.md).

**Test.** `GateTest.leaseFromBeforeASuspendNeverCountsAgain`, and `gate.pml`. No real machine was suspended.

**Cost.** One more reading of a clock for each request. A virtual machine whose clocks all stand still cannot notice its pause, which took [another fix](paused-machine-reads-stale.md).
