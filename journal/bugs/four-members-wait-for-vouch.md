# Four members do not commit if one of them has rebooted

**Found by** the model that designed [the rule for reboots](../five-until-renewed.md), as its known price. It is open.

**How it shows.** Three members are gone, and one of the other four has rebooted on its true disk. A promote that reaches all four waits for a fifth member or for a vouch, though the brief promises an answer from a majority.

| history | the rebooted disk | the four answer | they wait |
| --- | --- | --- | --- |
| A | It is true | Right | Breaks the promise of an answer from a majority |
| B | It is an image from just before a write that only it and the three confirmed | Loses a confirmed write to one old disk | Right |

The four have the same disks and get the same messages in both. The [standing vouch](../../docs/disks.md#the-standing-vouch) chooses to answer, and [so gets B wrong](vouch-for-old-disk.md).

**Test.** `RebootTest.fourMembersOfWhichOneHasRebootedCommit`, an expected failure.
