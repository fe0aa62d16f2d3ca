# One cell stayed short of a member with all nodes up

**Trigger.** Seen once in three runs of `SOAK_ZONES=1 testing/soak/run 1 3`, at 63a47db2. The other two were of earlier commits. In its last round n1 was drained, n4 lost power half a second later, and n9 was killed 7 s after that. All returned.

**Effect.** For the 180 s that the soak waits, one of 1,349 cells could lose only two more members, and `status` showed one task queued. Every volume answered, and no answer was wrong. The eight earlier rounds were whole within a second.

**Cause.** Not traced. Rejoining and the window on repair are both new in that path, and renewal after a reboot is put off for two minutes, so look there first.

**Test.** The soak, which fails when it shows. There is no scripted test yet.
