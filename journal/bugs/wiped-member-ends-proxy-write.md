# One wiped member turned a deposed server's refusal into `unknown`

**Found by** a model that tested the newest fixes of keyed writes and eras.

**How it showed.** One node restarted on an empty folder. Until its seats were mended, a deposed server's keyed write with no epoch ended as 504 `forbidden` in each volume whose first member that node was.

**Cause.** A member that was [asked to run the write](small-faults.md) said that it was done even if it lacked the cell, or if the cell had not answered. So no other was asked.

**Fix.** In both cases it says that it is unable.

**Cost.** If no member can run it, the `unknown` comes after up to 3 s.

**Test.** `KeyedRequestsTest.alsoIfTheFirstMemberHasLostItsDisk`.
