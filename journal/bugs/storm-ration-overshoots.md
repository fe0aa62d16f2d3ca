# Repair can exceed its ration in a storm with attaches

**Open.** `WavesTest.attachesDoNotLiftTheRationOfAStormOnBusyNodes` fails.

**How it shows.** Busy nodes made 2,560 swaps where the test allows 2,500. We have not found why.

**Found** when [the check for bars](../proof-of-no-bar.md) changed the test's random draws. Without that change the test fails on 2 of 8 seeds, and with it on 1 of 8.
