# A refused keyed attach can be granted to a later try, after fast clocks

**Found by** a model that read its own [fix of keyed writes](paused-gateway-applies-twice.md). It is open.

**How it shows.** A keyed attach is refused though its epoch is current, as for a barred server. The volume takes over 64 keys from the future, and all members restart.
A late try of the refused key then takes effect, if the reason has gone and the epoch is still current. The epoch still has one primary.

**Cause.** Such a volume cannot tell a new key from one that it has forgotten. It lets an attach of the current epoch through, or it could get no secondary until the keys' time has come.
The epoch proves that no earlier try was applied, but not that none was refused.

**Test.** `KeyedWriteTest.alsoInAVolumeWhoseHorizonIsHoursAhead`, an expected failure.
