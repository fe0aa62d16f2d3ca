# Model-checking the return from a reboot

## The problem

A node proves its disk after a reboot by asking witnesses about its ticks, and then catches up from its partners. If that
is wrong, an old disk counts in full and a decided write can vanish. The failures need two or three starts in one exact
order, so the design was searched with Spin while it was being built. [model/README.md](../testing/model/README.md) has the sizes,
the variants and the cases that remain.

## One model or three

One slot with 5 members and no witnesses already takes 7 million states, so a model with both witnesses and ballots was not
tried. The question was cut in three, and each part assumes the worst of the others.

| model | question | assumes |
| --- | --- | --- |
| `reboot.pml` | When does an old disk count? | Any period may hold a vote. |
| `catchup.pml` | Is the cell safe although it counts in full? | The witnesses were wrong. |
| `quorums.pml` | Is it safe if it counts as unwitnessed? | Catching up found nothing. |

No design is safe against every restore, so `reboot.pml` cannot assert "an old disk never counts". It works out at each
restore, from the periods that were really lost, the best standing that the stated limits allow. The node, which sees only
branches and counters, must never exceed that.

## What the first wording allowed

These were found by reading the design in order to model it. Each then became a variant that fails.

| first wording | what goes wrong | the rule |
| --- | --- | --- |
| A tick contradicts the log if its counter is above the log's last. | An image at tick 10 is restored and runs to 19. The operator puts back the real disk, which ends at 20. Ticks 19 and 20 both confirm it, with every witness reachable, and the votes of the run between are lost. | The log lists its branches and where each ended. |
| A suspect node does not tick. | It grants new seats, which vote in full. An image from any moment of that time is confirmed by the old tick. | A node ticks whenever a seat of it counts. |
| Each start is judged by the log's last tick. | An old disk is unwitnessed, ticks, reboots, and is confirmed. | A doubt stays once the log has moved on. |
| An old disk clears its records as a witness. | They may be the only proof that another disk is older still. | They contradict, and never confirm. |
| A clean stop leaves no floor. | With true disks: the note survives into a run that crashes, or it lifts the floor of an earlier crash. | The note is erased before the first promise, and an old floor stays. |

Two more came from the same reading and are not modelled. A witness that saves only with its own tick saves nothing while it
does not tick. And the counter of serials goes back with the disk, so a node that keeps its incarnation could grant one seat
twice.

## Why a partner's vote is only hearsay

Taking it as the member's own vote fails with true disks and 3 members (`HEARSAY_COUNTS`). The member may have promised a
higher ballot, so it votes where it swore not to. Leaving the vote out fails with an old disk (`NO_HEARSAY`). Showing it to
first phases and to reads, and never counting it, passes both.

## How much catching up must hear

A lost vote or promise belonged to a quorum of four. With `k` old disks, `4 - k` true disks still hold it, so `3 - k`
partners may be silent. At 5 members the bound is `2 - k`, and the searches find it tight: one old disk is safe with one
silent partner and fails with two.

That holds only for quorums that were complete. A vote that only a driver has heard is on no partner, and the driver can
complete its quorum after the restore (`REPLIES_OUTLIVE_A_RESTORE`). The round must outlive a restore and a process start.

## Wrong guesses

- **Passing on the floor.** An image of a clean stop has no floor, and its partners may have lost the same light promise in a
  crash. Taking each partner's floor as a promise looked like the cure, and passed while learning a state always kept the
  promise. It fails once learning can drop it, as the code does. It would also cost a cleanly restarted seat its next
  takeover whenever any partner had ever crashed. It was dropped, and the case is stated as a limit.
- **A first assertion that was too strict.** It judged a disk by every period that it lacked, and failed after 4.5 million
  states. A disk had been confirmed within the limits, and two more branches pushed the one contradicting tick out of its
  witness. A second restore, which lost nothing, was then blamed for the old gap. Each loss is now judged once. The trace
  does show that a late witness can expose a disk only until it has heard as many newer branches as it keeps.
- **A variant that passed.** With 4 ticks and a slack of 1, clearing an unwitnessed disk by a later reboot found no error,
  because the trace needs a fifth tick. The variants now run with no slack, at a size that is also searched with no rule
  removed.

## Larger searches, run once

They are too slow for every build. None found an error. Times are for one core of a busy machine, with Spin 6.5.2.

| search | states | seconds |
| --- | ---: | ---: |
| `reboot PERIODS=4 SLACK=0` | 8,921,953 | 37 |
| `catchup ROLLBACKS=0 LAGGARDS=3` | 4,701,536 | 26 |
| `catchup DURABLE=2` | 9,287,294 | 51 |
| `catchup MEMBERS=5 LIGHT=0 ONLY_RESTORES`, with two old disks | 7,407,225 | 60 |

## What the models cannot say

They check no liveness. By argument, four true disks are not always enough. When nodes stop more than two ticks apart, the
last to stop has ticks that too few witnesses heard. It looks the same as an image that was taken while those witnesses were
down, so it is unwitnessed, and its cells need five answers.

The same argument stuck a cell of four survivors when two of them went down a few seconds apart, since the second had only
two confirmations. So one confirmation is enough from a witness that has run ever since it heard the tick, provided that three
know the node. Such a witness was not restored. The price is that one witness which lost touch at the moment of an image can
now do what took three.
