# Six small mismatches between the API and its manual

**Found by** a model that tested the API. None lost data.

| what happened | cause, fix and test |
| --- | --- |
| The retry of a keyed attach changed its reason | Fixed with [keyed-refusal-changes-reason](keyed-refusal-changes-reason.md) |
| The retry of a granted keyed create was bad input after a bar | Fixed with [retry-changes-answer](retry-changes-answer.md) |
| A primary could attach its own stand-in | Fixed as [own-stand-in-attached](own-stand-in-attached.md) |
| A deposed server's write with no epoch was forbidden, with no record | It is now refused, within limits: see below |
| A request whose target was a whole URL got 404 | The scheme and host were taken for part of the path, and are now cut off, at no cost. `IntakeTest.aTargetMayBeAWholeUrl` |
| `create` and `bar` ignored timeouts | Fixed as [create-ignores-timeout](create-ignores-timeout.md) |

## A write with no epoch

**Cause.** Its server may be primary again when a late try arrives, so a refusal must stop that try. A receipt does, but a server with no copy [gets no slot](stranger-spoils-keys.md).

**Fix.** Its driver asks a member to run the write (`ProxyWrite`), and then finds the receipt. Every release obeys that receipt, and it passes to newcomers and into the tombstone.
The member takes only a transaction that needs the asker to be primary. It works out the key's id itself, and waits for the key's time.

**Not built.** A [note](agent-refusal-not-kept.md) or a [mark](key-marks-run-out.md) would cost every primary's write with no epoch a round trip. A refused write could still be applied, by an agent of 0.5.0 or the name's next volume.

**Cost.** Four more round trips and a slot for that refusal. Any server can now add about 16 receipts to any volume every minute or two, and more as the volume's own writes push them out.
If no member runs it, as while all have 0.5.0, the write is `unknown` after 3 s, with the reason `forbidden`.

**What is left.** So that strangers do no harm, the write is not refused in three cases: the volume keeps 16 refusals of the last two minutes, its refusals would hold over 1 KiB of reads, or the key is older than a minute or than the horizon.
It is then [`unknown`](forbidden-write-applied-by-retry.md), with the reason `forbidden` and the record.

**Test.** In `KeyedRequestsTest`, from `aDeposedServersWriteWithNoEpochIsRefused` to `aMemberRunsOnlyWhatTheServerMayAsk`. `oneThatReadsMuchIsRefusedToo` is an expected failure.
