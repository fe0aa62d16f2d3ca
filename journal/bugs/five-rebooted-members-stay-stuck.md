# Five rebooted members stay stuck

**Open.** The hunt for planted bugs met it in the unchanged code: `testing/simulator/run trace callers 4265`.

**How it showed.** Disks are lost several times in two seconds. All nodes lose power 42 ms after one of them, and more faults follow. One cell ends with two void seats and five unwitnessed ones, which should be a quorum. It has not healed 330 s later. No answer is wrong.

**What is known.** One of the five answers each prepare with no seat, so only four count. It is the node that was killed just before the power cut. Why it shows no seat is not traced, nor whether a `vouch` would help.

The hunt now begins at a saved seed that catches its planted bug, so it no longer passes this one.

**Test.** `SimulatorTest.fiveRebootedMembersHealTheirCell`, an expected failure. It rests on the seed, so a change of the simulator's random numbers can hide the bug without fixing it.
