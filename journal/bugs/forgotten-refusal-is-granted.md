# A refused keyed attach can be granted to a later try, after fast clocks

**Found by** a model that read its own [fix of keyed writes](paused-gateway-applies-twice.md).

**How it showed.** A keyed attach is refused though its epoch is current, as for a barred server. The volume takes over 64 keys from the future, and all members restart.
A late try of the refused key then takes effect, if the reason has gone and the epoch is still current. The epoch still has one primary.

**Cause.** Such a volume cannot tell a new key from one that it has forgotten. It let any attach of the current epoch through, or it could get no secondary until the keys' time has come.
The epoch proves that no earlier try was applied, but not that none was refused.

**Fix.** There are two. The attach passes only if some member's memory of receipts is older than its key. That says nothing of a key which was itself from the future.
So the members also [mark a key on disk](refused-keyed-promote-granted-later.md) before its attach or switchover is refused for a reason that can pass, and a marked key never passes the horizon.

**Cost.** In such a volume, a keyed attach is `forgotten` for 2 s after all members have restarted, and it takes two more round trips.

**Test.** `KeyedWriteTest.alsoInAVolumeWhoseHorizonIsHoursAhead` and `andIfTheMembersForgotItWithNoRestart`. `KeyedRequestsTest.aRefusedAttachWhoseKeyWasFromTheFutureIsNotGrantedWhenThatTimeComes` and `norAfterTheMembersHaveBeenReplaced`.
