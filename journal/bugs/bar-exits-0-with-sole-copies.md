# `bar` exited with 0 when it could not list the sole copies

**Found by** a model that tested the operator's tools.

**How it showed.** The operator's host lost its network in the last search of `bar`. The command listed nothing and exited with 0, though a volume named the stand-in.
`unbar` then gave that volume to the empty server.

**Cause.** `Inventory` took an empty page for "none", and did not ask whether it was complete.

**Fix.** `ShutOut` answers unknown unless the list is complete and each listed volume was read. An unread one may have another copy, and the runbook deletes what is listed.
See also [the list that was cut short](bar-lists-only-some-sole-copies.md).

**Cost.** None.

**Test.** `BarTest.aBarThatCannotListTheSoleCopiesDoesNotSayThatThereAreNone`.
