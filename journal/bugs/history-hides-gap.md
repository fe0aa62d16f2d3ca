# `history` left out a whole volume and marked no gap

**Found by** a model that checked a record of requests.

**How it showed.** A name was used three times, and a power cut took the lines of its second volume. `history` showed the first and third as one unbroken account.

**Cause.** Any creation after a deletion counted as unbroken.

**Fix.** It now does only if its epoch is two above the deleted one. After a fold that can mark a gap where there is none, which "may be missing" allows.

**Tests.** `VolumeHistoryTest.aWholeVolumeMayBeMissingBetweenADeletionAndALaterCreation`, and the script `record/history-hides-gap`.
