# A retried refusal showed an outdated record

**Found by** the hunt for planted bugs, in the unchanged code: seed 8480 of `callers`. The tests run far fewer seeds.

**How it showed.** A keyed transaction was refused in epoch 66. Its retry in epoch 79, whose record would have allowed it, was refused with the record of epoch 66.

**Cause.** The state had dropped the receipt, and a member recalled it. The retry counted as one that may have asked for votes, and such a try kept its first record, in case it was the first.

**Fix.** A try keeps that record only if its own round brought the answer. A recalled one ends as unknown. Making both unknown was simpler, but failed `aFirstTryIsNotRefusedWithARecordThatAllowsIt`.

**Why the first record may be kept.** A driver proposes only after a first phase has found the slot free, so a receipt that its own round brings was decided during the try. A second reader, a model, found no way round that.

**Tests.** `KeyedRequestsTest.aRefusalThatOnlyMembersRecallShowsNoOutdatedRecord` needs no fault: its retry goes through a node that still routes the name to a buried cell. The sweep of `callers` must also retry a refusal in a later epoch, after its receipt was dropped.
