# Tests run side by side, scaled to the cores

## The problem

The tests of 0.4.0 ran one after another, whatever the machine. A profile put `RecoveryTest` at 14 minutes of CPU, the simulated
tests at over 8, and the planted bugs at 17. That was too long to run before each commit, so 76 commits had landed
without a whole run. The aim was 8 minutes for `mvn verify` and 20 for `.ci/run` on 32 cores, with no check lost.

All figures here are single runs on a 32-core VM that other work kept at a load of 40 to 100. They show sizes, and not small differences.
The serial run was never timed to its end.

## What took the time

| part | before | after | change |
| --- | --- | --- | --- |
| `node` | 258 s in 8 forked JVMs | 85 s | One JVM, with a thread for each core and each method on its own |
| `CrowdingTest`, `OverloadTest` | 170 and 155 s | 50 and 24 s | Their methods run side by side |
| `RecoveryTest` | 178 s | 86 s | No warm-up, and its five clusters run at once |
| `RolloutTest` | 171 s | 135 s | No warm-up |
| `ReplayTest` | 140 s | 25 s | Its clusters run at once |
| `server` | 97 s with classes side by side | 49 s on 4 cores, already compiled | Methods run side by side too |
| model check | 160 s, and 7 minutes of CPU | 39 s | Nine searches at once. The first figure is from a busier moment |
| planted bugs | 512 s, and 41 minutes of CPU | 39 s on 2 cores, and 76 s of CPU; 195 s with the `fleet` seeds stale | The last catching seed is tried first |
| nine suites | one after another | 195 s, as long as the slowest | One for every four cores, on one build |

`mvn -Plint verify` then took 7 minutes 23 s from a fresh clone, and `.ci/run` 11 minutes. Both were before the change to `server`.
A module waits for the tests of the modules that it depends on, so the time is that of one chain: `node`, `server`, `cli`, `replay`.
Its longest link is `RolloutTest`, whose methods share one cluster and mostly wait.

## The options

- **A forked JVM for each core** took 9 minutes 34 s and 76 minutes of CPU, with 8 forks and no linter. Each fork compiles the same hot code
  again, and a fork takes whole classes, so one slow class holds up its module.
- **Threads in one JVM** took 43 minutes of CPU, with the linter and without the warm-ups. This was chosen. A simulated test has no real clock and gets one core. A test with
  real nodes gets four, so on 2 cores those still run one at a time.
- **Fewer seeds or smaller fleets** would have lost checks.

A planted bug is hunted in a class loader of its own, so every hunt began with cold code on all cores. Now each bug's last seed is tried on one thread, and
only a miss sweeps. Any change to a node's timing deals the `fleet` seeds anew, and 11 of the 40 seeds were stale within an hour.
A stale seed costs only the old sweep. `planted --save-seeds` renews them.

## What running together broke

- Two clusters that chose ports at the same moment could choose the same, about once in 2,000 pairs by arithmetic. `Loopback` now goes on from its last port.
- A stopped in-process node had an ephemeral port, which another test's socket could take. Those clusters now have loopback addresses of their own.
- `packaging/check` builds against another Maven repository, which made Maven compile the checkout again under the other suites. It now builds a copy.

## What the first whole runs found

- `CrowdingTest` failed, since renewal beside a slow machine had become slower. Repair was changed, and the test was not.
- The archive lacked the dashboard, and the linter took a page of the manual for a script.
- `testing/kernel/disks` failed in three of six runs, with every answer right. It waited for the notice of an old disk. The first guess was that renewal
  had ended the node's questions to its witnesses, but the node never stops asking. It had been killed before its first tick, so no witness could know.
  With time for a tick, six of six runs gave the notice.
- With four clusters and the planted bugs on 4 cores, `RecoveryTest` failed once. It starts four removed nodes, and one learnt of its removal
  and exited before the last had started, which `up` rightly reports. The test now accepts that one reason.

## Three suites

By 0.6.0 `mvn verify` took 45 minutes on two cores, and `node` held the tests of three other modules. The aims were 15 minutes, and 2 for a quick suite.
The figures are single runs on two cores of a 32-core VM whose other cores were busy.

| suite | try | time |
| --- | --- | --- |
| quick | Without the methods of over a second, and the classes that are mostly such: 1,092 cases | 137 s, with compiling |
| quick | Without 16 more methods and a class: 1,030 cases | 127 s |
| `mvn verify` | Without 17 classes and 6 methods | Stopped after 13 minutes, before `cli` began |
| `mvn verify` | Also without three of the simulator's sweeps, three classes and a method | About 13 minutes, as the sum of two runs: 376 s from a fresh clone to the end of `node`, and 381 s for the modules after it |

The first marks came from the reports of a crowded run, on the guess that every time in them was too long by the same factor. That was wrong for the simulator:
its sweeps use all the cores, and took 404 s of test time on two.

- **One mark, not two,** would have pushed half of the core's cases out of `mvn verify` to keep the quick suite short.
- **A quick suite of the three lowest modules** needs no mark, but has no test of whole nodes, so almost none of repair, bars or rejoining.
- **Lists of classes in the POMs** go stale with a rename, and do not show beside the test.

No test was dropped. JUnit's plans under Maven listed 1,812 methods before, and the same ones after: 1,651 in `mvn verify` and 161 under `-Pslow`.

Each test moved to the lowest module that has all the classes that it reaches. The proposer's stories need acceptors, so they are in `replica`.
The move broke `BlockingCallsTest`, and only under `verify`: ArchUnit took the jar of `protocol`'s tests for the product.

Five fixtures now share `SimWorld`. They were not merged further, because each builds other layers and draws its random numbers in its own order, so
one builder would deal every seed anew. The simulator keeps its own world, with another network and other faults. All 42 expected failures that were compared print the same message as before.
