# A try that was called not applied had left its refusal

**Found by** a model that fixed keyed writes, in a run of the history check on overloaded cores.

**How it showed.** The checker found no legal order for one volume. A server's keyed put for epoch 5, whose key was 7 s old, was refused with epoch 7 after epoch 8 had begun. No earlier try counted as having any effect.

**Likely cause.** A refusal whose key is ahead of the party's time is run again once that time has come. If overload turned the second round away, the try was `not_applied`, though the first had left a receipt. A later try then got that older record.
The history was not kept, so it is not proven that this happened in that run. No write was applied.

**Fix.** Such a try ends as `unknown`.

**Cost.** It has no retry hint of the members.

**Test.** `KeyedRequestsTest.aTryThatLeftAReceiptBeforeItsKeysTimeIsNotCalledWithoutEffect`.
