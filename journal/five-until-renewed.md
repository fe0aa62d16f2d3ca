# Five until renewed

## The problem

In 0.4.0 a rebooted disk counted in full once its witnesses confirmed it. The witnesses that answer can be exactly the three members that
missed its last vote. One disk that was rolled back then gave an epoch two primaries on real nodes. So did a vote that waited in a paused
client's socket while the disk was restored. [reboots.md](reboots.md#what-cannot-be-had) knew that a power cut with three members lost looks the same, and chose to commit.
That was the wrong default. [The manual](../docs/disks.md) has the rule that replaced it.

## Options

| option | outcome |
| --- | --- |
| A device's serial, a VM generation id, or a tick on a second device | Each misses a disk that is rolled back in place, or the last half second |
| Need five until the seat has caught up from four partners | It gives the quorum of four back in seconds, but is safe only with five more conditions, on replies, partners, open swaps and floors. Not built |
| Need five until the seat is renewed | Chosen. The quorum rule for it existed, and clients of 0.4.0 know it. The price is one swap for each cell after every reboot |
| The standing vouch | Built, and off by default. It gives 0.4.0's availability with four members, and `olddisk.pml` shows its wrong answer with one restored disk |

The standing vouch is applied when a standing is read, and not stored with the seats, so taking it back works at once. It takes the same path
to a renewal as the default. Only a clean reboot could have skipped that, which was not worth a second path.

### An old disk's copy of the vouch

The manual first only warned against restoring an image from the time of a standing vouch. The independent check restored one after the vouch was off, cut that node off
from the others, and got two primaries under the default setting.

| the node believes its copy | outcome |
| --- | --- |
| Once its roster has been level with one peer's, as for tokens | That peer may have missed the change, or have been rolled back with the same machine. `OldDiskTest` has a case with two peers that missed it |
| Only after a fresh word from the operator | That is the vouch that is not standing |
| Once it has been level with three peers on other machines | Chosen. It costs no message, since a node's heartbeats go to three others, and a cell with four members has three peers |

If three nodes miss the change, they and one old disk look exactly like four members under the vouch. No node can tell, so `--standing off` then reports no success.

## What went, and what had to stay

The note of a clean stop is gone, and so is the difference between a confirmed disk and an unwitnessed one. I expected to delete three more things.

| part | why it stays |
| --- | --- |
| Catching up at a start, and hearsay | A quorum of five allows for one old disk. Two that lost their last half second, as with a write cache that lies, were safe in 0.4.0 if they reached a holder. `OldDiskTest` has the case |
| The limit on a reply's age | One old disk does not need it. Two do, and so does one on a node of 0.4.0 during an upgrade |
| Witnesses | Without them, two old disks and three members that missed the write make a quorum of five |

## Why a good disk took 23 s

A soak had shown that once. To find the cause, one of 15 real nodes with 20,000 volumes was rebooted on 3 cores, with the steps of its start timed.
"Busy" adds 24 busy loops on those cores. Each figure is one run, and the first column counts from when the node listened, the others from a little before.

| case | 0.4.0: first vote | now: first vote, and start of renewal | now: end of catching up |
| --- | ---: | ---: | ---: |
| calm | 0.4 s | 0.2 s | 0.8 s |
| busy | 46 s | 6.5 s | 27 s |
| busy, and another node wiped | 42 s, 21 s | 5.1 s, 5.8 s | 30 s, 35 s |

The witnesses answer at once. The time goes into catching up, which asks six partners about every cell, in a JVM that has compiled nothing yet. 0.4.0 cast no vote until
that ended. But a suspect seat is safe whatever its disk lacks, and one suspect needs the same five answers as one unwitnessed seat. So the seat now votes as a suspect meanwhile, and its
renewal does not wait. Only a cell with several rebooted members still waits for their catching up, which is no cheaper than it was.

## A zone's power cut

Of 16 real nodes on 3 cores, a zone of 10 with 10,000 volumes was killed and lost its marks. Each row is one run.

| returned | standing vouch | the last listened after | all had their finding after | then |
| --- | --- | ---: | ---: | --- |
| 8 | off | 4.5 s | 6.8 s | Every cell could commit |
| 5 | off | 3.6 s | 6.0 s | `vouch zone:a` freed the 3,748 cells with four members. The 4,997 with fewer waited for nodes |
| 7 | on | 6.1 s | 8.7 s | Every cell could commit |

`RebootTest` reruns the earlier stories on simulated nodes: staggered shutdowns, the network going first, a rack's death after the cut, and a start with no mark.

## Wrong guesses

- **Beginning the new incarnation at the start.** It would have made the skipping of serials needless. But a renewed seat needs ticks, and a tick moves the end that the witnesses are asked about.
  A second power cut 850 to 950 ms after the boot then left seats suspect for good. The renewal now begins once the witnesses have spoken, or cannot.
- **That an incarnation with no known seat can be dropped.** 0.4.0 did so at the next reboot, though a swap might have been decided with seats that it had only offered. Now that one swap renews all seven
  members after every power cut, a second cut could have voided a whole cell. It is dropped only if it has answered no offer.
- **That random faults would find the old bug.** With the rule removed, 200 simulated runs with 136 hidden rollbacks and clones gave no wrong answer. Faults overlapped, and callers carried the lost state to the members that lacked it.
  A scripted ending with random timing, and a caller that missed the write, gave one in 9 of 60 runs. With the rule, 500 runs gave none.

## A zone that is restored from disk snapshots

Three of a node's nine witnesses are in other zones, so a restored zone was found old if it reached them within 0.8 s. Behind a cut its nodes confirmed each
other, and in simulation it then served what it had held at the snapshot. I had expected that staying suspect until an outside witness spoke would close that.
It does not: all seven members of a cell are usually in the zone, and seven suspects are a quorum.

| a rebooted node that has heard from no other zone | outcome |
| --- | --- |
| Votes after 0.8 s | The earlier rule. A zone that boots behind a cut commits, whether or not it was restored |
| Casts no vote until one of its own three outside witnesses answers | One node's reboot in a zone that is cut off would wait too, as would a node whose three are dead |
| The same, but a credible witness in the zone that knows its log will do | Chosen. That witness has kept running, or has had such an answer itself. So one link out of the zone frees all of it, with no new message |

A zone's power cut costs nothing more, since the outside witnesses answer with the rest. The price is paid by a zone that boots behind a cut, and by the first zone
to return when all have lost power. It waits for another zone, or for `vouch`. No rule can spare it: all that it can see is the same as after a restore.
The standing vouch lifts the wait. At first a node had to be level with three peers for that, which took 12 s or more behind a cut and proved nothing, as the peers of a restored zone have the same old setting.

Of ten real nodes, all lost power and a zone of seven returned. It granted nothing for 20 s, and did so once one node of the other zone was back, or after `vouch zone:a`.

Two cases stay, for the same reason. A whole cluster, or one with a single zone, has no outside. And a zone that was cut off from its snapshot to its restore left no later tick outside.
Only a vote that waits for another zone could show that, and then a zone behind a cut could not fail over at all.
