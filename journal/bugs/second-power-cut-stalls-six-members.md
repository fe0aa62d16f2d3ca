# Six members did not commit after a slow return and a second reboot

**Found by** a model that tested [the limit on a suspect node's wait](suspect-node-takes-seats-unrenewed.md), which had caused it.

**How it showed.** A zone lost power, with some of its witnesses. Two nodes returned for 85 s, and rebooted again. Once all but one node were back, 12 of 20 promotes ended as `no_majority`, until a vouch.

**Cause.** After a minute the two gave up on their witnesses, took new seats, and so began to tick. Witnesses can speak only for a log's last tick, so the next reboot left the older seats suspect for good.
The fix's author had seen that danger in another option, and missed it in the one that was built.

**Fix.** The minute applies only to witnesses that run. A node waits for those that are held, as it did before.

**Cost.** Its seats can stay suspect for as long as the hold, which is 10 minutes.

**Test.** `SilentWitnessesTest.thoseThatLostPowerTooCanSpeakForItAfterASecondReboot`.
