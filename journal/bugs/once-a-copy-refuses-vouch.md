# A node that was once a copy refused a plain vouch for ever

**Found by** a model that tested disks and reboots.

**How it showed.** Long after its folder was moved and its seats were renewed, a node refused the `vouch` command that `status` printed.

**Cause.** The refusal went by any incarnation that had ever been withheld, with or without seats.

**Fix.** It now goes by the same count of seats as `status`. A plain vouch leaves an unconfirmed copy's leftover grants withheld.

**Cost.** A copy that its witnesses have confirmed, which `status` calls a suspect, now takes a plain vouch.

**Test.** `InspectTest.aFolderThatWasOnceACopyNeedsNoMoreThanAPlainVouch`.
