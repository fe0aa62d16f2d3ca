# `history` ended with a deposed primary after a forced deletion

**Found by** a model that followed the runbooks.

**How it showed.** A secondary promoted, and the volume was deleted by force. `history` showed only the creation, and no gap.

**Cause.** A granted promote stays a vote until the next request, and a forced deletion decides no slot. Gaps were marked only before a later change.

**Fix.** If the volume is gone and its last known change is no deletion, `history` says that its last changes may be missing. The JSON has `ends_in_gap`. A line for the erasure was not added: it would not show the promote, and a power cut could take it too.

**Tests.** `VolumeHistoryTest.aVolumeThatIsGoneWithNoDeletionEndsInAGap`, and the script `runbooks/history-omits-promote-after-forced-delete`.
