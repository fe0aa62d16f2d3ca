# A primary could attach its own stand-in

**Found by** a model that tested access and bars.

**How it showed.** s1, which was not barred, attached `barred:s1` with its own token. That dropped its real secondary.

**Cause.** `AttachGuard` let that name pass for every caller, though only a bar needs it.

**Fix.** A stand-in as secondary is refused as `no_such_server`. Only `Inventory` has its own `Volumes` admit one. Members cannot tell the two callers apart, so a Java client of 0.5.0 still gets through.

**Cost.** None.

**Test.** `AttachGuardTest.aPrimaryCannotAttachItsOwnStandIn`.
