# CI builds once, and runs its steps side by side

## The problem

CI for 0.8.0 took 25 to 28 minutes on 32 cores, and the repository had no time for any step. The aim was 15 minutes with no check dropped, and a gate of 5 for merges.

We timed one run of 7249e8a2. Other builds and tests shared the machine: its cores were 87% busy, with 96 threads ready to run on average. So the run took 37 minutes, and its times show only sizes.
CPU is what each step's shell was charged. It lacks processes that were detached or that ended with their namespace, so it is too low for the steps on real processes.

| stage | step | seconds | seconds of CPU |
| --- | --- | ---: | ---: |
| 1 | `mvn -Plint verify` | 304 | 2,965 |
| 1 | Spin | 168 | 1,044 |
| 2 | `mvn -Pslow verify`, of which `cli` took 348 s | 652 | 4,457 |
| 3 | A third build | 23 | 80 |
| 4 | `drivers/check` | 1,210 | 1,427 |
| 4 | Planted bugs | 633 | 1,460 |
| 4 | Rolling upgrade | 618 | 420 |
| 4 | Cold upgrade | 447 | 264 |
| 4 | Soak | 324 | 335 |
| 4 | Old agents | 264 | 165 |
| 1 and 4 | 15 others, each of 200 s or less | | 1,495 |
| | **All** | **2,197** | **14,112** |

That CPU would fill 32 cores for under 8 minutes. The rest was waiting: four stages in a row, each as long as its slowest step. For its last 9 minutes, only `drivers/check` ran.

## What changed

| change | what it takes off that run's longest path |
| --- | --- |
| One build without the linter, and no stages after it | 979 s of stages become a build of about 60 s |
| Each module's tests are a step | Chains of 304 s and 652 s become steps of at most 348 s, beside the others |
| `drivers/check` has ten parts | 1,210 s become the whole run of `conform`, which was about 750 s of them |
| The last release is built once, beside the build | Two builds of about 150 s of CPU each |
| The Java linters compile a copy, beside the tests | They cost 530 s of CPU, but nothing waits for them |

These are read from the same run, and were not timed one by one. CI also gained 18 [fault scripts](#the-fault-scripts), of 11 to 69 s each.

The least time is now the build and the longest step, which is `conform` or the rolling upgrade. Both mostly wait on real timers.
We left `conform` whole, since each of its faults meets what the earlier ones left behind.

### A module's tests without its build

Maven 3.8 finds a sibling module only if the same run has packaged it, or if it is installed.

- **Installing** would write to the user's repository, which other checkouts share.
- **A copy of the tree for each step** would shade the jars again in each.
- **A run that skips every build plugin** was chosen. `.ci/verify` runs `mvn verify -pl MODULE -am` with the profile `built`, and the modules below skip their tests. That costs about 9 s of CPU a step.

The shade plugin ignored its property `shade.skip`, and rewrote `tidepool.jar`. A look for files newer than the build showed that, and it is now skipped by configuration.
A profile that skipped all tests by mistake would pass, so the step also demands a count of tests.

## Keeping real processes fed

The first design ran 16 real steps at once, and the simulated ones at the idle priority. We guessed that this would protect the real ones. Its one whole run, at 872ad50a, showed otherwise.
Other work kept the cores 99% busy, with 314 threads ready on average. Seven of the drivers' parts timed out in their set-up, which reads every block in turn. No other real step failed.

Linux's autogroups were on. They share the CPU evenly between sessions, and a priority counts only within one. All of CI was one session among nine, so work at nice 10 got half of the machine.
The set-up was no slower than in 0.8.0: a run with one fault took 98 s, beside 95 s for the release on the same cores.

So three things changed. They have not been timed apart.

- Each real step has a session of its own, and so a fair share against any neighbour.
- Simulated steps stay off three cores in eight. The idle priority does not make way at once for a process of another session.
- Ten real steps run at once. Their times add up to about 6,000 s by the first run, so the longest should still end last.

**Two of those seven parts passed.** They expect a broken driver to be `stuck`, and a hung set-up says the same. `drivers/check` now demands that the finding comes at the fault.

## The time after

**A fresh clone of 34aed8a9 took 830 s for 100 steps and 5,064 Java tests,** with little other work on the machine. One step failed at once, so it is a few seconds short. `conform` took 736 s of that, and the Java linters, which get only spare CPU, ended last.
With the steps ordered by those times, all 100 passed in 784 s at d77035be.
An earlier run beside other builds took 1,147 s, and `conform` timed out in it, probably for lack of CPU. **The gate has not been timed.**

The run of the first design took 1,079 s for 80 steps, on the machine that was 99% busy.
It ran 4,138 Java tests, where the first ran 3,997. It ended with simulated steps that had waited for CPU: the Java linters took 1,076 s for 591 s of it. The last real step ended at 713 s, but `conform` had failed early, and the planted bugs stopped at an edit that no longer applied.

The seven parts that had timed out then passed, each in a session of its own, three at once on four cores that other work shared. `conform` took 778 s there.
So we expected 14 minutes at most on a quiet machine: a build of one, and then `conform`. To go lower, run its 23 faults and its duties as two parts. Planted bugs whose seeds are stale cost up to 25 core-minutes more, so renew them with `planted --save-seeds`.
The gate's steps were charged about 3,600 s of CPU, and its longest needs under 2 minutes after the build. If the drivers changed, it takes as long as `conform`.

## Two failures by chance

After two clean runs, a third on another machine failed two steps. We guessed at a stolen port, and at a controller's back-off. Both guesses were wrong.

| step | cause | reproduced | cure |
| --- | --- | --- | --- |
| `slow-server`: "these nodes did not answer: n6" | Founding gave up on a node that stalled for 1 s. `init` hid that with 30 tries, and the tests' cluster tries once | In a simulation with a paused node, word for word. We do not know what stalled the real one | Founding waits 10 s |
| `kubernetes`: "the pod is made anew" | The check takes the pods' priority away, and deletes them. An old pod that had no machine preempted a new one, which then stayed `Terminating`, since no kubelet ran during that wait | In 1 of 28 tries, with the scheduler and the controllers paused for 5 to 200 ms at a time. In none of about 60 without | The old pods are gone before a new one is made |

The API server's "Too large resource version" had no part in it. It logs that all the time on this etcd.

We then read the other steps for what they share. These changes were not timed apart, and none mends a failure that we saw.

| shared | change |
| --- | --- |
| Ports. Several rigs choose a free one and use it later, and a restarted node needs its own again | Each real step has a network namespace |
| Maven's folder. Four builds and all the modules' tests could fetch one file at once | The build fetches first |
| Cores. Ten real steps could hold three modules, each with eight clusters | One module at a time, beside six other real steps |
| Cores. The simulated steps' session weighed as much as a real step's | Their sessions are at nice 19, and their disk work is idle |
| The disk. Java's collections write to a mapped file in `/tmp`, which can block | The tests' JVMs have no such file, as nodes already do not |

In the first whole run with these changes, every real step passed, and the last ended after 843 s. But they left the simulated steps almost no CPU, and those then had only 20 cores.
They now stay off four cores, and not twelve. That run also held 100 GB, nearly all in young generations, which now end at 2 GB.

Loop devices and folders needed nothing. `mount` takes a free device by itself, and each step mounts in a namespace of its own.

## The fault scripts

`testing/faults` had 11 `rig.py`, 7 `api.py`, and an older fork of the recorder and its judge. Merging them removed 3,900 lines.
Two HTTP callers are left, one with TLS and one that can send and receive apart. Six rigs are left, which import what they share.

The fork's judge had two rules that the newer one lacks. It noted any `forbidden`, where the newer one fails on a deposed server that is forbidden. It also demanded the same record of a retried refusal, which is [no longer promised](request-keys.md#a-promise-had-to-go).
The judges of the soak, of `testing/interop` and of `paxos/stress.sh` stay. They are no copies, and each reads its own form of history.

CI's list has the 16 scripts whose bug's page names no other test, one with real power cuts, and one with a kernel's short answer. We did not search the Java tests for the bugs of 19 older scripts that have no page, and only one of those is on the list.

The scripts for agents of 0.7.0 now run those of 0.8.0. Three that were expected to fail pass with them.
