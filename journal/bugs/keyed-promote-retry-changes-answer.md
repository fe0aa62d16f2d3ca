# The retry of a keyed promote got another denial

**Found by** a model that checked a record of clients' requests under faults.

**How it showed.** An operator's promote got a 404, and its retry a 409 from the name's next volume. Another was refused with the record of epoch 1 and, after 70 puts and a failover, with that of epoch 2. By reading, a server's promote that came before its epoch had that second fault too.

**Cause.** A promote's 404 set no fence. And once its receipt was dropped, it ran again with no key, and a loser's refusal was taken for that of every try.

**Fix.** An operator's 404 is fenced like that of any write. If the cell may have dropped its receipt, a refusal is given only once a member has found that receipt or ruled it out. A server's early promote gets a note, as its other refusals do.

**Cost.** A grant costs nothing more, nor does the refusal of a key that is above the cell's horizon. An operator's loser whose key is older than the members' memory gets `forgotten`. An operator's 404 takes a write to the catalog, and can wait half a second.

**A second fix.** A key that is over 2 s ahead has a new stamp in each try, so its retry still showed the next epoch's record after 70 puts. An epoch has one record, so a loser's refusal never changes. Only one from before the epoch's end can, and that is for a server with no copy.
An operator's promote of such a server is now `forgotten` if a try had another stamp, as it also has at a node that does not know the time yet. Grants and losers are answered as before.

**What is left.** Two cases, in which both answers deny and nothing takes effect.

- A server's write or promote gets a 404 between the seating of a new cell and its claim. That cell refuses the retry, since the key is later than its seats. A server may set no fence, so all nodes hold the same if the retry is a first try that was slow on its way.
- Once that operator's key is under the cell's horizon, a try is given the refusal that the members remember. If they then forget it before any receipt of a later key, another try shows the next record. They hold the same for a loser's first try. Withholding what they remember would take the first answer from right keys too.

**Failed fixes for the 404.** Two were built, and each broke a promise in plain use.

- No server got a 404. Every keyed write to a deleted volume was then `unknown` (`aRefusalDoesNotTurnIntoNoSuchVolume`).
- A volume refused no epoch from before its own first. A deposed server's first try was then `forgotten` (`noSuchVolumeHoldsForAServersRetryToo`), and any refusal two epochs back needed the catalog.

**Test.** In `KeyedRequestsTest`, from `noSuchVolumeHoldsForAnOperatorsPromote` to `andAnOperatorsFromAFastClock`. `alsoIfTheMembersForgetItsReceiptBeforeAnyLaterKeys` and `aServers404HoldsThoughACreationWasUnderWay` are expected to fail.

**Checked** by a model that wrote none of it. `andAnOperatorsFromAFastClock` had lost two checks. It demands again that every answer is a refusal. That the first try is answered no longer holds since the second fix, and is the expected failure `itsFirstTryIsAnswered`.
