# A try that was called not applied had left its refusal

**Found by** a model that fixed keyed writes, in a run of the history check on overloaded cores. A model that tested histories met it too, and loosened its own checker. The strict one was right.

**How it showed.** A server's keyed put for an old epoch ended as `not_applied` with `overloaded`. Its retry was refused with a record that had ended before the retry began, so the checker found no legal order. No write was applied.

**Cause.** A refusal that needs the members' note is run again once its key's time has come. If overload turned that second round away, the try was `not_applied`, though the first had left a receipt. A right key can be early too, as a party's reading of the cluster's time errs toward the past.

**Evidence.** All three recorded cases were such refusals, at an agent, after a try that timed out as `overloaded`. Four kept histories have 3,437 refused keys that began with `not_applied`. Of these 325 are of that sort, and both stale records are among them.
On real nodes, an early key and a full queue at the agent showed it in 3 of 3 tries, and in none with the fix.

**Fix.** Such a try ends as `unknown`. The other second rounds already did: after an inquiry, a name's fence, a member's run of a server's write, and a promote with no key.

**Cost.** It has no retry hint of the members.

**Test.** `KeyedRequestsTest.aTryThatLeftAReceiptBeforeItsKeysTimeIsNotCalledWithoutEffect` and `norIfOtherWritesFillTheQueueMeanwhile`.
