# A guest that connected as a secondary returned got errors for good

**Found by** a tester, which was a model, with `testing/faults/pairs/export-returns-without-block-status.sh`.

**How it showed.** Every block status of one connection failed with `EINVAL`, and so did every read of a `qemu-nbd` on it.

**Cause.** The driver makes its export anew as a mirror joins. If that falls between a guest's last two options, QEMU silently forgets the one for block status.

**Fix.** The gate ends a connection whose block status the driver calls invalid, and the guest connects again. Ending it when the last option meets no export would miss a withdrawal that fits between the two.

**Cost.** A block status that really is invalid costs its sender the connection.

**Tests.** `GateTest.onlyAConnectionThatHasLostItsBlockStatusIsEnded`, and the script.
