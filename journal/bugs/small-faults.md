# Six small mismatches between the API and its manual

**Found by** a model that tested the API. None lost data.

| what happened | cause, fix and test |
| --- | --- |
| The retry of a keyed attach changed its reason | Fixed with [keyed-refusal-changes-reason](keyed-refusal-changes-reason.md) |
| The retry of a granted keyed create was bad input after a bar | Fixed with [retry-changes-answer](retry-changes-answer.md) |
| A primary could attach its own stand-in | Fixed as [own-stand-in-attached](own-stand-in-attached.md) |
| A deposed server's write with no epoch was forbidden, with no record | The answer now has the record, but is still no refusal: see below |
| A request whose target was a whole URL got 404 | The scheme and host were taken for part of the path, and are now cut off, at no cost. `IntakeTest.aTargetMayBeAWholeUrl` |
| `create` and `bar` ignored timeouts | Fixed as [create-ignores-timeout](create-ignores-timeout.md) |

**Why a write with no epoch stays forbidden.** Its server may be primary again when a late try arrives, so a refusal would have to stop that try. A receipt would, but a server with no copy must [leave none](stranger-spoils-keys.md).
[The members' notes](agent-refusal-not-kept.md) were weighed on paper, and not used. Every primary's keyed write with no epoch would have to ask them first, and would be `forgotten` after restarts. An agent of 0.5.0, which does not ask, would apply a write that had been refused.
`forbidden` speaks only of one try, and is true. `KeyedRequestsTest.aDeposedServersWriteWithNoEpochIsRefused` is the expected failure.
