# The retry of a keyed promote got another denial

**Found by** a model that checked a record of clients' requests under faults.

**How it showed.** An operator's promote got a 404, and its retry a 409 from the name's next volume. Another was refused with the record of epoch 1 and, after 70 puts and a failover, with that of epoch 2. By reading, a server's promote that came before its epoch had that second fault too.

**Cause.** A promote's 404 set no fence. And once its receipt was dropped, it ran again with no key, and a loser's refusal was taken for that of every try.

**Fix.** An operator's 404 is fenced like that of any write. If the cell may have dropped its receipt, a refusal is given only once a member has found that receipt or ruled it out. A server's early promote gets a note, as its other refusals do.

**Cost.** A grant costs nothing more, nor does the refusal of a key that is above the cell's horizon. An operator's loser whose key is older than the members' memory gets `forgotten`. An operator's 404 takes a write to the catalog, and can wait half a second.

**What is left.** Two cases, in which both answers deny and nothing takes effect. The fixes below were judged on paper only.

- A server's write or promote gets a 404 between the seating of a new cell and its claim. That cell refuses the retry, since the key is later than its seats. A server may set no fence, and the members do not know when the claim was made. So a fix would take the 404 from all servers, or make a loser wait for the catalog.
- An operator's key is over 2 s ahead, so each try has a new stamp. Once the receipt of its refusal is dropped, a retry can show the next epoch's record. A fix would deny such a loser its refusal on every volume whose members have forgotten a receipt.

**Test.** In `KeyedRequestsTest`, from `noSuchVolumeHoldsForAnOperatorsPromote` to `soDoesAServersThatCameEarly`. `andAnOperatorsFromAFastClock` and `aServers404HoldsThoughACreationWasUnderWay` are expected to fail.
