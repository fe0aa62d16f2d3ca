# A command missed the change that the one before it had confirmed

**Found by** one failure of `RecoveryTest.aRecoveryLeavesNoLivingCellToABarredServer` in CI, on 32 cores. A read ended with `NO_MAJORITY` after 22 attempts.

**How it showed.** `recover catalog --accept-loss` succeeded, and `recover volumes` right after it said "64 catalog shards are lost". The test took the empty output for "no volume is lost", and read a lost one.
Likewise, a recovery just after `remove --lost` waited for the removed nodes, and exited with 4.

**Cause.** A change of the roster is confirmed once four nodes have it. The next command took its roster from any one of up to twelve seeds, and so raced the gossip.
Gossip starts 20 ms after a change, or 160 ms in a storm. A fast machine is through to its next command by then, and a busy one is not. So looping the test under load hid the bug.

**A wrong guess.** The members of a rebuilt shard publish it themselves, and here all seven nodes were members, which seemed to rule this cause out. But that news makes way for mending, and four nodes had just died.

**Fix.** A command's first fetch also merges the copies of the nodes that confirm changes, until at most three are unheard. The bars already read in that way.

| Failed runs, on six busy cores | Before | After |
| --- | --- | --- |
| The test as it is | 0 of 21 | not looped |
| With each node's gossip put off by 300 ms | 2 of 10 | 0 of 14 |
| `OperatorTest`, which cuts all links between the nodes | 8 of 8 | 0 of 20 |

With that delay, the usual and slow tests of the six modules that use real time all passed, in one run after the fix.

**Not taken.**

- A wait in the test. An operator's script would still meet the race, in any command.
- Merging all rosters in a `recover` that only looks, as one that acts does. It mends one command.
- Saving each change on every seed. A slow seed would hold up each change or miss it, and two operators may have different seeds.

**Cost.** One more round trip for each command, to at most 76 nodes at once. If four or more of them are silent, the command waits 0.6 s for them, and may still miss a change.
