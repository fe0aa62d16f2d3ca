# A `forbidden` answer showed an old record

**Found by** a model that checked a record of requests under faults.

**How it showed.** A deposed server's keyed write reached a node that was just reading the cell for `explain` or repair. The answer named that server as primary, in a third of 24 volumes. Nothing was granted.

**Cause.** The API added the record of its cached route. That learns nothing from a round which runs on another caller's route, or if no cell is asked. A promote of an epoch that is still to come was shown the same record.

**Fix.** Both answers take their record from a new read, and have none if it fails. A 403 has none.

**Cost.** One more read for those answers.

**Test.** `AgentCredentialTest.aKeyedWriteToAnothersVolumeIsInDoubtOnlyIfALaterTryCanApplyIt`, for the 403. The race with `explain` was shown only on real nodes.
